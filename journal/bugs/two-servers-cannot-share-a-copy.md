# Of two servers on one copy, one ends when the other repairs it

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** By the guide's steps for systemd, an origin and a seeder served one file. A bit rotted, one of them repaired it, and the other exited with 5 at that rot or a
later one, in 5 runs of 5.

**Cause.** Each state folder has its own fingerprint of the file, so another server's repair looks like an edit. And a source takes no lock on its copy.

**Fix.** Only verified generations are written, and the servers keep [a common record](../repairs-in-a-spool.md) of the fingerprint beside the copy. Its lock gives them turns.

**Test.** `two_servers_on_one_copy_both_outlive_its_rot` and `two_servers_that_run_on_one_copy_mend_it_together` in `crates/cli/tests/commands`, and
`two_running_servers_mend_one_copy_by_turns_and_still_tell_an_edit` in `crates/runtime/src/patch/tests/spooling.rs`.

**Cost.** A small file beside a copy that has been repaired.
