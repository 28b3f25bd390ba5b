# An `update` exited without judging a block of another payload

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the swarm's promises, in one history of a crowd.

**How it showed.** A lingering `update` was sent a bad block that it had not asked for, of a generation that it does not hold. It exited 0.1 s later, and the evidence went with it.

**Cause.** A player stayed for blocks that were being compared with their generation, but not for those that waited for a key. Only a player of one payload has such blocks once it has saved.

**Fix.** It stays for those too, for up to two key intervals.

**Test.** `it_stays_to_judge_a_block_of_a_generation_that_it_does_not_hold` in `crates/protocol/tests/rules/selections.rs`. It was run without the fix, and failed.

**Cost.** A neighbour that pushes such a block, and is banned for it, delays the exit until the next key.
