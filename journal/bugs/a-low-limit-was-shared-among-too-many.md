# A player with a low `--down-mbit` got no block once it had a dozen neighbours

Found as new. Severity S2. Partly mended.

**Found by.** An independent tester of the swarm's promises.

**How it showed.** At 0.3 Mbit/s or less, beside 12 to 25 honest players, it received about two blocks and then none, in 7 runs of 7. It made a new
link every second, and the others mixed 200 blocks for each that arrived.

**Cause.** It asked every neighbour at once. They shared the limit evenly, so no block was finished before its link was given up. Since none came, it
took itself for starved, and changed links faster still.

**Fix.** With a limit, it has one sender for each 100 kbit/s of it, and lets in another each second only while the downlink has room. The time that a
block must take at that limit does not count as starving.

**Test.** `a_low_limit_is_not_shared_among_more_senders_than_can_finish_a_block` in `crates/protocol/tests/rules/slow_senders.rs`, which fails without
the fix. In the tester's script blocks now take 72%, 83% and 79% of limits of 0.05, 0.15 and 0.3 Mbit/s, where they took none.

**Cost.** At 0.5 Mbit/s with blocks of 256 KiB they took 63% in one run, and before 29% and 81% in two.

**Independent check.** An independent tester reran the first case, in which blocks now took 69 to 83% of the limit, and 37 to 61% beside five kinds of
attacker. But on a real line of 0.25 Mbit/s with no `--down-mbit` they took 2 to 3% (2 of 2), and four teasers left a player with a limit of up to 0.5
Mbit/s at most 4%, as before the fix.

**Still open.** A player whose line really carries only about 0.3 Mbit/s or less gets almost no blocks beside many neighbours, unless it is given a `--down-mbit` a little below that.
Left to try: take the rate that is measured while the downlink is full for the limit. The expected failure is `nor_is_a_line_that_is_as_slow_with_no_limit_set`.
