# Of two servers on one copy, one ends when the other repairs it

Found as new. Severity S2. Open.

**Found by.** An independent tester of the operator's tools.

**How it showed.** By the guide's steps for systemd, an origin and a seeder served one file. A bit rotted, one of them repaired it, and the other exited with 5 at that rot or a
later one, in 5 runs of 5.

**Cause.** Each state folder has its own fingerprint of the file, so another server's repair looks like an edit. And a source takes no lock on its copy.

**Fix.** None in the program. The guide now gives each unit a copy of its own, with which both stayed up in 5 runs of 5. To share one, the servers would need a common
record of what is being repaired, since coded blocks lie in the file meanwhile and cannot be told from an edit. That was not built. A second server is not
refused, since sharing does no harm until there is rot.

**Test.** The expected failure below, in `crates/cli/tests/commands/shared_and_old_files.rs`.

**Cost.** Room for a second copy.

**Still open.** If two servers are given the same file or folder and it rots, one takes the other's repair for an edit, and exits with 5. Give each its own copy. The
expected failure is `two_servers_on_one_copy_both_outlive_its_rot`.
