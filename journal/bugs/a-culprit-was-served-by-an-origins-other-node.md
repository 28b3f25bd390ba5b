# An origin served a culprit from another of the game's nodes

Found as new. Severity S2. Mended.

**Found by.** The independent test of a game's swarm.

**How it showed.** An origin held a proof, and gave that culprit a whole other release. It took `--also`, or a push with another key interval and a rollback.

**Cause.** Such releases have nodes of their own. Those shared the folder of proofs, and read it only as they started.

**Fix.** Each node posts its convictions in one list for the server, and verifies the others' in its next turn (`runtime/src/shared_proofs.rs`). An origin so lists a culprit in each of its swarms.

**Test.** `a_culprit_that_is_expelled_in_one_of_an_origins_swarms_is_shut_out_of_the_other` in `crates/cli/tests/commands/mid_launch.rs`.

**Cost.** Each node verifies each proof, and reports `expelled`.
