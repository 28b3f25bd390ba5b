# A player whose UDP was blocked in a launch heard nothing for three key intervals

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the promises, on real processes.

**How it showed.** A firewall came on just before a polluter turned. The player behind it expelled the polluter after 3.2 intervals, or after 2.5 if the firewall passed QUIC, in 8 runs of 8.

**Cause.** TCP was tried only when no direct link was left. A link that had once been heard counted until it was closed, and a new one counted as soon as its handshake had ended.

**Fix.** A link counts only once it has had the time to be heard, and not while its probes have gone unanswered for 1.5 s. When a link to an origin falls silent, the player asks the origins at once whether
its datagrams arrive. The tester's script now gives 1.4 to 1.5 intervals, in 4 runs of 4.

**Test.** `a_link_that_has_fallen_silent_does_not_keep_a_player_from_tcp` in `crates/net/tests/links/firewalls.rs`.

**Cost.** A few more datagrams to an origin that has fallen silent. Noticing takes 3 s from the first packet that is lost, whatever the key interval, and was measured only with the default of 5 s.

**Independent check.** At the default interval the first tester's script gave 1.4 to 1.5 intervals in 5 runs of 5. On a busy machine the player was still late, at 2.5 to 3.5 intervals, in 3 of 11 runs with an interval of 2 s and in all 3 with one of 1 s.
