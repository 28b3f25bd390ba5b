# Attackers that make a limited line seem full leave the player almost nothing

Found as new. Severity S3. Partly mended.

**Family.** Slow downloads.

**Found by.** An independent tester of the fixes.

**Promises.** 5a.

**How it showed.** Four `tease` attackers left honest blocks 0 to 4% of a `--down-mbit` of 0.5 or less, and 29% of one of 2, beside an idle origin and
seeder.

**Cause.** There were two. Each attacker keeps four connections that show no ticket, and that send a frame in small pieces which never ends. Together those came to about 1 Mbit/s, which was taken from the limit,
and their notes showed a queue. And a line that seemed full let in no other sender, while those that it had could be asked again and again, so an attacker kept the only place.

**Fix.** A link that has brought no whole frame is treated as a handshake is: it is left out of the limit, and has no say in the downlink's queue. And from 0.1 to 0.75 Mbit/s a new sender is asked for one block, and on a full line keeps its place only by delivering
promptly. Another is let in whenever the line could have carried three blocks for each sender in a place, however full it seems.

Two simpler forms failed. With one block for every sender, eight silent attackers left honest blocks 16% of a limit of 0.5 Mbit/s where they had 61%, and a long path stayed idle for most of each round trip.
With a silent sender's place given away at once, blocks of 256 KiB piled up on a line of 0.3 Mbit/s, and none came in 120 s.

**Test.** In `crates/protocol/tests/rules/slow_senders.rs`: `a_sender_that_makes_a_limited_line_seem_full_does_not_keep_others_out`, which was an expected failure, `a_prompt_sender_keeps_its_place_on_a_full_line_beside_a_crowd_of_silent_ones`,
`a_narrow_line_that_has_room_is_filled_though_silent_senders_hold_its_places` and `a_far_sender_on_a_narrow_line_has_more_than_one_block_on_its_way`.
And `a_caller_that_has_brought_no_frame_takes_nothing_from_the_other_links` in `crates/net/src/pacer/incoming.rs`. Each was run without its part of the fix, and failed.
In the tester's script, honest blocks now took 39% and 66% of limits of 0.19 and 0.5 Mbit/s, in one run each. At 0.19 the attackers' good blocks, which they send as bait, took another 27%.

**Cost.** A line that has been slow and becomes fast took up to 12 s to fill beside eight silent attackers. What strangers send before their first frame comes on top of the limit, but it came before too: a receiver can drop bytes only after they have crossed its line.
For the same reason, nothing keeps a flood from filling a line that really is that slow.

**Independent check.** An independent tester found that with one block for every sender, a line of 10 Mbit/s with a round trip of 600 ms stayed at 0.4 Mbit/s for 90 s after a dip, and a limit of 0.7 Mbit/s lost 58% at 300 ms.
In that tester's script the first is now back within 10 s, and the second loses nothing. The last form has had no independent check.
An independent tester saw honest blocks take 53 and 54% of a limit of 0.3 Mbit/s beside four teasers. But beside four withholders they took 16% where
they had taken 51 to 63% (4 runs and 3), and a lone origin 300 ms away filled 39% of a limit of 0.7 Mbit/s instead of 93%; both were before a prompt
sender got its usual credit back, which was not tested.
With the last form an independent tester saw honest blocks take 46% of a limit of 0.3 Mbit/s beside four teasers (1% before) and 51% beside four
withholders (56% before), in one run each. Ten players, most with low limits, all saved the right bytes beside attackers, kills and pauses (4 of 4).

**Still open.** Under a `--down-mbit` of less than 0.1, a player asks one sender at a time. An attacker that sends no block, but keeps the line looking full, can hold that turn for a minute. Allowing a second sender was tried, and at 0.05 Mbit/s no block came at all. Likewise, on a slow line that is full, a sender keeps its place as long as it delivers half of its share, so a quicker one waits for the time of three blocks. Strict turns mended that, but cost more than they gained.
The expected failures are `a_silent_sender_keeps_nobody_out_under_the_lowest_limits_either` and `the_first_senders_on_a_slow_line_do_not_keep_their_places`.
