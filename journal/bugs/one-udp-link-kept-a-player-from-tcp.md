# Players who could reach each other by UDP, but not the origin, never tried TCP

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the promises, on real processes.

**How it showed.** Two or three players were on one site, whose border dropped UDP and passed TCP. In 120 s none of 11 gained a byte.

**Cause.** Any direct link, to anybody, was taken to show that UDP works. An isolated peer keeps every link, so theirs never ended.

**Fix.** Links to others say nothing of the way to an origin. A dial to one tries TCP too whenever no origin answers the player's datagrams, and an unanswered dial makes it ask them. Unanswered dials to a seeder then count
towards TCP as well. The tester's players now save after 20 s.

**Test.** `a_link_within_a_site_does_not_keep_a_player_from_tcp` in `crates/net/tests/links/firewalls.rs`.

**Cost.** While no origin answers datagrams, each dial to one also calls its TCP port, and so does each failed dial to a public peer. A player may thus end up on TCP with an origin that was only too busy to answer.

**Independent check.** The first tester's five players saved within 19 s, and pairs saved in eight of nine mixes of a firewall and an origin that was open, closed or down. In the ninth the border dropped only QUIC, and passed TCP to a seeder but not to the origin: 7 of 7 players had nothing after 90 s, where one alone saved in 12 s.
A second developer read the fix and undid it, and the test then failed.
