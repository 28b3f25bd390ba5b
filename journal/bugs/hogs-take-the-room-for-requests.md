# A few neighbours could take all the room for requests, and sit on it

Found as L9. Severity S3. Mended.

**Found by.** The independent review of liveness.

**How it showed.** A download of 128 s took 331 s beside three attackers, and 635 s beside sixteen. An independent check found that the first fix did not stop attackers with a fresh ticket at each call.

**Cause.** Cancelled requests keep their room for up to 27 s, since their blocks may still come. One neighbour could earn half of the room in a second, and calling again cleared the record.

**Fix.** Blocks that are taken on and not delivered put a key in arrears, until it has delivered four times as many. All who are in arrears or
cancelled may together owe half of the room. A new key has no arrears, but it has delivered little. So half of the room is kept for those who can be asked, in proportion to all that
each has delivered on its link. Beside 2 to 22 attackers with fresh tickets, and baits of 0 to 256 blocks, that download took 77 to 128 s.

**Test.** `neighbours_that_sit_on_requests_do_not_take_the_room_for_all`, `fresh_tickets_that_sit_on_requests_do_not_take_the_room_for_all` and
`many_fresh_tickets_or_a_larger_bait_take_no_more_of_the_room` in `crates/protocol/tests/rules/turns.rs`.

**Cost.** Honest neighbours that have stalled share one half for a while. When the room is full, a new link gets less of it at first.
