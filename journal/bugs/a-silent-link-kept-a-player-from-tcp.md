# A player whose UDP was blocked in a launch heard nothing for three key intervals

Found as new. Severity S2. Partly mended.

**Found by.** An independent tester of the promises, on real processes. An independent tester of the fixes found what is still open.

**How it showed.** A firewall came on just before a polluter turned. The player behind it expelled the polluter after 3.2 intervals, or after 2.5 if the firewall passed QUIC, in 8 runs of 8.

**Cause.** TCP was tried only when no direct link was left. A link that had once been heard counted until it was closed, and a new one counted as soon as its handshake had ended.

**Fix.** A link counts only once it has had the time to be heard, and not while its probes have gone unanswered for 1.5 s. When a link to an origin falls silent, the player asks the origins at once whether
its datagrams arrive. The tester's script now gives 1.4 to 1.5 intervals, in 4 runs of 4.

**Test.** `a_link_that_has_fallen_silent_does_not_keep_a_player_from_tcp` in `crates/net/tests/links/firewalls.rs`.

**Cost.** A few more datagrams to an origin that has fallen silent. Noticing takes 3 s from the first packet that is lost, whatever the key interval.

**Independent check.** On a busy machine, the expulsion was late in 0 of 5 runs with the default interval of 5 s. With 2 s it was late in 0 of 4 if all UDP was dropped, and in 3 of 7 if QUIC passed (2.5 intervals).
With 1 s it was late in 3 of 3 (2.7 to 3.5 intervals). The waits are fixed so that a satellite link is not taken for a firewall. No fix has been tried.

**Still open.** A player takes about 3 s to notice a firewall that comes on in a launch and drops its UDP. With a key interval of 2 s or less, it may then expel a polluter later than two intervals. No bad block passes for it.
Left to try: waits that follow the link's round trip. The expected failure is `a_firewall_that_comes_on_is_noticed_within_two_key_intervals_of_a_second`.
