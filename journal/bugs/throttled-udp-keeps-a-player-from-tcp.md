# Throttled UDP keeps a player from TCP

Found as new. Severity S2. Mended.

**Found by.** An independent test of the transport.

**How it showed.** A firewall let in 20 UDP packets a second, and all TCP. After 120 s the player had 1.5 of 25 MB, and reported no stall. With no UDP at all it saved in 6 s. A first mend noticed only links under 1 Mbit/s, so a line that allowed 5 Mbit/s of UDP and 100 of TCP still left a player at 61% after 70 s.

**Cause.** Only a handshake that times out, or a link that carries nothing at all, counts against UDP. One acknowledgement clears the doubt.

**Fix.** A host whose download loss holds down [races TCP](../real-lines.md#a-race-with-tcp), at any rate: its links to sources move there, and stay if that brings more.

**Test.** `a_player_whose_udp_is_throttled_to_a_trickle_turns_to_tcp` and `a_player_whose_udp_is_policed_to_two_megabits_turns_to_tcp`. `a_player_whose_line_loses_tcp_too_stays_on_udp` shows the other side.

**Cost.** A line that loses over 8% of everything spends a few seconds on TCP, at pauses that grow. A policed player takes most of the patch from the studio.
