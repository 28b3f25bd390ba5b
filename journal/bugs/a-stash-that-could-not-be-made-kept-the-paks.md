# A stash that passed the limit on a file left the game without its paks

Found as new. Severity S3. Mended.

**Found by.** An independent tester, while attacking the fix of [a pak that could not grow](a-pak-that-could-not-grow-was-never-put-back.md).

**How it showed.** Under `ulimit -f` of 8 MiB, six paks were taken out to be rewritten, and the stash could not be given its length. Every later run, for any release, ended with 8.

**Cause.** The stash was made after the last moment at which the paks are put back.

**Fix.** It is made together with the paks' room.

**Test.** `so_are_paks_whose_stash_cannot_be_made` in `crates/update/src/install/tests/untouched.rs`. It was run without the fix, and failed.

**Cost.** None. That update is refused with 8, and the old game ready, until there is room for copies.

**Independent check.** None yet.
An independent tester reran the 15 cases, and each was refused with the old game ready.
