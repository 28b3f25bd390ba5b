# A stopped peer's lock lived on in a child of the launcher

Found as C4. Severity S3. Mended.

**Found by.** The independent review of the checker and the tests.

**How it showed.** A test failed once in 34 runs, with the state folder still in use.

**Cause.** Locks were released by closing their files, which a child shares from its fork until its exec.

**Fix.** `files::Lock` unlocks when it is dropped.

**Test.** `a_lock_ends_when_it_is_dropped_though_a_child_shares_its_file` in `crates/runtime/src/files/own.rs`.

**Cost.** None.

**Independent check.** The script that first showed it, with each child's exec held up, now passes.
