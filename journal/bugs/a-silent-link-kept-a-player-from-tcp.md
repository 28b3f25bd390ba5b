# A player whose UDP was blocked in a launch heard nothing for three key intervals

Found as new. Severity S2. Partly mended.

**Found by.** An independent tester of the promises, on real processes. An independent tester of the fixes found what is still open.

**How it showed.** A firewall came on just before a polluter turned. The player behind it expelled the polluter after 3.2 intervals, or after 2.5 if the firewall passed QUIC, in 8 runs of 8.
After a first fix it was still late with a key interval of 2 s or less: in 3 runs of 7 at 2 s, in 3 of 3 at 1 s, and in a quarter to a half of the random histories. In one of those a partition healed while
only handshakes were dropped, and the player took 2.2 intervals.

**Cause.** TCP was tried only when no direct link was left. A link that had once been heard counted until it was closed, and a new one counted as soon as its handshake had ended. After the first fix, a dial
still had to wait until the firewall had been noticed, which takes 3 s whatever the key interval, or until two handshakes had timed out.

**Fix.** First, a link counts only once it has had the time to be heard, and not while its probes have gone unanswered for 1.5 s. When a link to an origin falls silent, the player asks the origins at once whether
its datagrams arrive.

Second, dials no longer wait for that verdict. The protocol dials an origin again after one and a half intervals of silence. A dial to a peer that we are still linked to, or while no link by UDP answers, now tries
both UDP and TCP. And a handshake with an origin, or with anyone while no link answers, is tried by TCP too after a second, unless the peer says that it is busy. No wait was shortened and no link is closed
sooner, so a healthy link cannot flap: UDP has a head start, and TCP is used only if it gets through first. The tester's script now gives 1.3 to 1.5 intervals at 2 s, and 0.9 to 1.5 at 1 s, in 6 runs each.
In two histories with 39 such firewalls and 12 partitions, the slowest took 1.6 intervals.

**Test.** `a_link_that_has_fallen_silent_does_not_keep_a_player_from_tcp`, `an_origin_that_a_new_firewall_has_silenced_is_reached_by_the_next_dial` and
`an_origin_is_reached_by_the_first_dial_if_only_handshakes_are_dropped` in `crates/net/tests/links/firewalls.rs`. The last two were run without the second fix, and failed. They replace an expected failure that
timed the verdict, and the second keeps its settled link and its limit of 2 s, of which the dial takes 0.5 s.

**Cost.** A few more datagrams to an origin that has fallen silent, and a round trip more for a second dial to a neighbour. A link to a source ends up on TCP if the first two tries of its handshake are lost.

**Independent check.** A second developer read the fix and undid it, and the test then failed.
An independent tester reran the firewall's case at intervals of 1, 2 and 5 s, and expulsion took 1.35 to 1.45 intervals in four runs. Where only
handshakes were dropped, players with 0.1 or 0.5 Mbit/s up reached a new origin in under 2 s instead of 7.

A later tester blocked the UDP between an injection and its key, and that player was late in 5 runs of 5 at the default interval (2.14 to 2.21).

**Still open.** A player whose UDP is blocked between a polluter's block and its verdict can take about two and a third key intervals to expel it, since it dials the origin again only after
one and a half of silence. Left to try: dial as soon as a key is overdue and nobody is heard. The expected failure is
`an_origin_whose_key_is_overdue_is_dialled_again_within_a_quarter_of_an_interval`.
