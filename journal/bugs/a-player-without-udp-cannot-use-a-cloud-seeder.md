# A player without UDP cannot use a seeder in a cloud

Found as new. Severity S2. Mended.

**Found by.** An independent test of the transport.

**How it showed.** A seeder had a private address with a public one mapped to it. A player without UDP got nothing from it in 90 s, though its TCP port answered.

**Cause.** Such a seeder takes itself to be behind a NAT, and names a home. Every rule that turns to TCP applied only to contacts with no home.

**Fix.** Those rules apply to any contact's known address. While UDP is in doubt, the call through the home and the tunnel race each other.

**Test.** `a_player_without_udp_links_with_a_seeder_in_a_cloud`. The reproduction saves in 2 s.

**Cost.** While a player doubts UDP, each dial to another home also tries one TCP connection.
