# Attackers that make a limited line seem full leave the player almost nothing

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** Four `tease` attackers left honest blocks 0 to 4% of a `--down-mbit` of 0.5 or less, and 29% of one of 2, beside an idle origin and
seeder.

**Cause.** There were two. Each attacker keeps four connections that show no ticket, and that send a frame in small pieces which never ends. Together those came to about 1 Mbit/s, which was taken from the limit,
and their notes showed a queue. And a line that seemed full let in no other sender, while those that it had could be asked again and again, so an attacker kept the only place.

**Fix.** A link that has brought no whole frame is treated as a handshake is: it is left out of the limit, and has no say in the downlink's queue. And at up to 0.75 Mbit/s, neighbours are asked in turn for one block each.
Another is let in whenever the line could have carried two blocks since the last, however full it seems.

**Test.** `a_sender_that_makes_a_limited_line_seem_full_does_not_keep_others_out`, which was an expected failure, and `the_first_senders_on_a_slow_line_do_not_keep_their_places`, in `crates/protocol/tests/rules/slow_senders.rs`.
And `a_caller_that_has_brought_no_frame_takes_nothing_from_the_other_links` in `crates/net/src/pacer/incoming.rs`.
In the tester's script, honest blocks now took 27%, 72% and 84% of limits of 0.19, 0.5 and 2 Mbit/s, in one run each. At 0.19 the attackers' good blocks, which they send as bait, took another 32%.

**Cost.** On such a line each block has a request of its own. What strangers send before their first frame comes on top of the limit, but it came before too: a receiver can drop bytes only after they have crossed its line.
For the same reason, nothing keeps a flood from filling a line that really is that slow.
