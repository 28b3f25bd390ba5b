# A player said that UDP was blocked while its links by UDP were working

Found as new. Severity S3. Mended.

**Found by.** An independent tester, in launches on real processes.

**How it showed.** A false `udp_blocked`, in the runs that showed [a downlink at its floor](a-downlink-stayed-at-its-floor.md): players with loss, or on cores that were short of time. Those runs were not
repeated, so that this was their cause is likely and not shown.

**Cause.** The probe blamed UDP if one handshake failed and TCP answered promptly. It asked for no other evidence, though the player's links or the origins' signals might show that datagrams get through.

**Fix.** While they do, four more handshakes must fail.

**Test.** `udp_is_not_blamed_for_a_lost_handshake_while_a_link_shows_that_it_works` in `crates/net/tests/links/probes.rs`.

**Cost.** A firewall that drops only handshakes is named 10 s later. The player says `no_peers` meanwhile.

**Independent check.** With 60% of datagrams lost, none of six real players said `udp_blocked` in 50 s, and three of six did before this fix and those to the fallback. The older test keeps its three expectations, but its player now has a silent origin, so it no longer shows that a player that trusts UDP blames it in the end.
A second developer read the fix and undid it, and the test then failed.
