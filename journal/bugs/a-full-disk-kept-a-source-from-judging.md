# A source whose repair waited for room judged no block

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the swarm's promises, from the code. It was shown on one node with its writes held back, and not on real processes.

**How it showed.** A seeder whose writes waited did not convict the sender of a bad block, though it held that block's generation.

**Cause.** A repair on a full disk waits for room, and so holds both threads for jobs that write. Every arriving block went to those threads to have its signature verified, also one that is never written.

**Fix.** A block that gets no slot goes to the readers, which judge it next anyway.

**Test.** `a_block_that_is_not_to_be_written_is_judged_while_writes_wait` in `crates/protocol/tests/rules/slow_disks.rs`. It was run without the fix, and failed.

**Cost.** A player's one reader also verifies the few blocks that add nothing.

**The last fix.** The blocks that a source had asked for still waited for room. They now go to [a spool](../repairs-in-a-spool.md), in the state folder or else in memory, and no
write waits for room. The test is `a_seeder_whose_repair_waits_for_room_judges_the_block_that_it_asked_for` in `crates/cli/tests/commands/repairs.rs`.
