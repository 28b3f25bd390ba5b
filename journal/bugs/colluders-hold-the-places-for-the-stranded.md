# Eight colluders can hold the places for calls to stranded peers

Found as new. Severity S2. Open.

**Found by.** An independent tester of stranded peers, by reading. A developer then showed it in a test.

**How it showed.** A seeder called eight peers that were said to be stranded, and that said so themselves. While they stayed, it never called a ninth. With seven it did.

**Cause.** Half of the sixteen places for guests are kept for callers, so a peer [calls the stranded](a-path-was-found-late.md) only while it has dialled fewer than eight of its guests. Nobody can prove that no origin answers it, and those guests never have to leave.

**Fix.** None has been tried. They could take turns, as guests that call do. An honest one would then lose its link too, and cannot call back through a NAT, so it must be owed another call.

**Test.** The expected failure below, in `crates/protocol/tests/rules/stranded_peers.rs`.

**Still open.** Eight colluders that pose as stranded keep a peer from calling one that is. If it is the only one that could, and needs no more links itself, the stranded peer gets no keys or evidence while the cut lasts.
The expected failure is `colluders_that_pose_as_stranded_do_not_keep_us_from_calling_one_that_is`.
