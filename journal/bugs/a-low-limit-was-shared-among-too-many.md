# A player with a low `--down-mbit` got no block once it had a dozen neighbours

Found as new. Severity S2. Partly mended.

**Family.** Slow downloads.

**Found by.** An independent tester of the swarm's promises.

**Promises.** 5a.

**How it showed.** At 0.3 Mbit/s or less, beside 12 to 25 honest players, it received about two blocks and then none, in 7 runs of 7. It made a new
link every second, and the others mixed 200 blocks for each that arrived.

**Cause.** It asked every neighbour at once. They shared the limit evenly, so no block was finished before its link was given up. Since none came, it
took itself for starved, and changed links faster still.

**Fix.** With a limit, it has one sender for each 100 kbit/s of it, and lets in another each second only while the downlink has room. The time that a
block must take at that limit does not count as starving.

With no limit it does the same by what its line has been seen to carry. A line counts as slow once it has been full for 6 s with under 0.5 Mbit/s, and until it carries 0.75 Mbit/s, or has had room for 30 s.
That goes by the bytes that came, so a line that carries much is never narrowed, however full it is made to seem. Housemates are not held to it. At first only a queue counted as full, and a line of 0.15 Mbit/s
still got nothing, since links that open behind a queue take it for their path's delay. So heavy loss counts too. A limit is also known from the first link now, and not a second later.

**Test.** `a_low_limit_is_not_shared_among_more_senders_than_can_finish_a_block` in `crates/protocol/tests/rules/slow_senders.rs`, which fails without
the fix. In the tester's script blocks now take 72%, 83% and 79% of limits of 0.05, 0.15 and 0.3 Mbit/s, where they took none.

With no limit: `nor_is_a_line_that_is_as_slow_with_no_limit_set` beside it, which was an expected failure and is now told the line's speed, and the tests in `crates/pacing/src/downlink/slowness.rs`.
It was run without the fix, and failed. On real lines of 0.15 and 0.25 Mbit/s beside 25 players, blocks took 84% and 83% of the second 50 s, in one run each. At 0.25 they took 2% before.
At 0.3 Mbit/s with blocks of 256 KiB, 4.0 MB came in 160 s.
`a_line_of_a_quarter_of_a_megabit_is_found_to_be_slow_and_one_of_two_is_not` in `crates/pacing/src/downlink/tests.rs` measures a model line. Only those real runs show that the driver passes the speed on:
a simulated launch does not have the bug, and its player took 36 s for 1 MiB at 0.25 Mbit/s with the fix and without.

**Cost.** At 0.5 Mbit/s with blocks of 256 KiB they took 63% in one run, and before 29% and 81% in two. A slow line with no limit first asks everybody, and at 0.15 Mbit/s took 45 s to get over that. With blocks of 256 KiB it took up to two minutes.

**Independent check.** An independent tester reran the first case, in which blocks now took 69 to 83% of the limit, and 37 to 61% beside five kinds of
attacker. But on a real line of 0.25 Mbit/s with no `--down-mbit` they took 2 to 3% (2 of 2), and four teasers left a player with a limit of up to 0.5
Mbit/s at most 4%, as before the fix.
An independent tester saw blocks fill lines of 0.25 and 0.15 Mbit/s beside 25 players (100% and 77%), and lines with 10 to 30% loss carry as much as
before (at 40%, 70% as much in one run). But with blocks of 16 KiB and few sources, a line of 10 Mbit/s stayed near 0.4 Mbit/s for 35 to over 95 s
after a dip of 20 s, at round trips of 150 to 600 ms; that was before a prompt sender got its usual credit back, which was not tested.
With the last form an independent tester ran eight limited or slow lines from 0.09 to 2 Mbit/s, and each carried about as much as before. After a dip
a far line of 10 Mbit/s was full again within 15 to 20 s, about 5 s later than before (one run each).

A second tester found that [the first form of the turns](teasers-starve-a-limited-player.md) kept a fast line slow after a dip, which was mended.

**The least limit.** At 0.032 Mbit/s beside 25 players, four such players got no block in 160 s. Each opened about 180 links meanwhile, and the answers to twelve dials in 5 s are more than that limit. Under 0.1 Mbit/s, dials are now paced by the limit. The same four then got 98 to 245 KB. The test is `the_least_download_limit_is_not_spent_on_the_answers_to_dials`. Such a player finds a new neighbour more slowly: it dials once in 4.5 s at the least limit.

Under such a limit, a player with four neighbours is now full to other players who call. Beside 25 others, six real players at the least limit got 535 KB between them in 160 s, where they had got 81 (one run each). `the_least_limit_is_not_spent_on_a_crowd_of_neighbours` was the expected failure.

**Still open.** Under the least `--down-mbit`, 0.032, blocks take under a quarter of the limit beside a crowd, and a player may get none for minutes. With a key interval of 500 ms it may get none even from a lone origin. The expected failure is `blocks_take_most_of_the_least_limit_beside_a_crowd`.
