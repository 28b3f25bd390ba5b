# A player waited 22 s for its last two blocks, beside a seeder that was delivering

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the promises, once, in a launch of real processes under faults.

**How it showed.** A restarted player lacked two blocks. It asked two backlogged players and then an attacker, one after the other, and gave the first two 9 and 8 s. It did not ask the seeder that had just sent it a block. It then saved.

**Cause.** Its first requests had been moved from one backlogged sender to another a dozen times, and each move counts as a letdown. So it had begun to [ask in turns](colluders-hold-the-last-blocks.md), in which nobody may take a request over,
and whoever has delivered is at the back. We read that from the trace: its last five requests went out in just the order of the turns. The tester's suspect, the test of `stalls` in `could_overtake`, does not fit, since that seeder had none.

**Fix.** In the turns, the last blocks go first to a neighbour that has sent a useful block, and has neither refused nor stood still since. One failure ends that, so each request out of turn is paid for with a block, and every holder still gets its turn.

**Test.** In `crates/protocol/tests/rules/turns.rs`, `the_last_blocks_do_not_wait_out_backlogged_holders_beside_one_that_delivers` took 30 s without the fix, and takes under 5 s with it.
`one_that_has_delivered_goes_ahead_of_the_turns_only_until_it_fails` shows the bound. The launch itself cannot be replayed.

**Cost.** An attacker that has sent a good block can hold the last ones for one more turn. A seeder that has sent nothing yet still waits for its turn, since attackers can have seeders' tickets too.
