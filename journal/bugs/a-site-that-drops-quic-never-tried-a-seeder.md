# Players on a site whose border dropped only QUIC never tried a seeder by TCP

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes, on real processes.

**How it showed.** The border passed signals, and TCP to a seeder but not to the origin. One player saved after 12 s. Where there were two or three, none of 7 had a byte after 90 s.

**Cause.** Unanswered dials to anyone but an origin were not counted while a direct link worked and an origin answered signals. Neither shows that QUIC crosses the border.
[An earlier fix](one-udp-link-kept-a-player-from-tcp.md) had covered only a border that drops signals too.

**Fix.** They are also counted for a minute after a dial to an origin has failed by UDP. With the tester's script, two players and then three all saved after 12 s.

**Test.** `a_seeder_is_dialled_by_tcp_from_a_site_whose_border_drops_only_handshakes` in `crates/net/tests/links/firewalls.rs`.

**Cost.** In that minute, each failed dial to a public peer also calls its TCP port once. An origin that was only too busy to answer starts such a minute too.

**Independent check.** In seven launches with 2 to 8 players, behind borders that dropped QUIC, all UDP or the rest of it, all 22 saved within 17 s. Without the fix, neither of two had a byte after 90 s.
A second developer read the fix and undid it, and the test then failed.
