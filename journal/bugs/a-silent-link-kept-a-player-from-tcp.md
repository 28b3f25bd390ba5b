# A player whose UDP was blocked in a launch heard nothing for three key intervals

Found as new. Severity S2. Partly mended.

**Family.** Late expulsions after an outage.

**Found by.** An independent tester of the promises, on real processes. An independent tester of the fixes found the firewall that comes before a verdict.

**Promises.** 4a.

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

Third, the firewall may come on between a polluter's block and its key, and one and a half intervals of silence were then too many. A player now dials its origins again once a key is a fifth of an interval overdue,
if for that long it has heard nobody beyond its router (`mesh/origins.rs`). The new link is taken unless the old one has spoken meanwhile. An origin that is only late draws no crowd: its stamps or any neighbour's
word prevent the dial, and only the 256 or so that have a place at that origin make it at all. The tester's script gave 2.12 intervals before, and 0.91 to 1.12 in five runs after, at the default interval.
On a full machine its polluter came 0.17 to 0.38 intervals after a key, not 0.1, so those are at most 1.29 from the key.

**Test.** `a_link_that_has_fallen_silent_does_not_keep_a_player_from_tcp`, `an_origin_that_a_new_firewall_has_silenced_is_reached_by_the_next_dial` and
`an_origin_is_reached_by_the_first_dial_if_only_handshakes_are_dropped` in `crates/net/tests/links/firewalls.rs`. The last two were run without the second fix, and failed. They replace an expected failure that
timed the verdict, and the second keeps its settled link and its limit of 2 s, of which the dial takes 0.5 s.
The third fix has the tests in `crates/protocol/tests/rules/silenced_origins.rs`. The first was its expected failure, and the next two also fail without it.

**Cost.** A few more datagrams to an origin that has fallen silent, and a round trip more for a second dial to a neighbour. A link to a source ends up on TCP if the first two tries of its handshake are lost.
The idle neighbours of an origin that has stopped dial it 0.3 intervals sooner.

**Independent check.** A second developer read the fix and undid it, and the test then failed.
An independent tester reran the firewall's case at intervals of 1, 2 and 5 s, and expulsion took 1.35 to 1.45 intervals in four runs. Where only
handshakes were dropped, players with 0.1 or 0.5 Mbit/s up reached a new origin in under 2 s instead of 7.
An independent tester reran the firewall between an injection and its key, and expulsion took 1.07 to 1.17 intervals in five runs, one with an
interval of 2 s. Neither repeated pauses of an origin with 30 players nor 15% loss with 12 brought it one new link.

A later tester blocked the UDP between an injection and its key, and that player was late in 5 runs of 5 at the default interval (2.14 to 2.21).

**Still open.** If a firewall blocks a player's UDP just after a key has come, the player can take about 2.25 key intervals to expel a polluter that others caught with that key. Until the next key is due, it cannot tell the firewall from an idle swarm.
The expected failure is `a_firewall_that_comes_on_just_after_a_key_is_noticed_within_the_interval`.
