# Throttled UDP keeps a player from TCP

Found as new. Severity S2. Mended.

**Found by.** An independent test of the transport.

**How it showed.** A firewall let in 20 UDP packets a second, and all TCP. After 120 s the player had 1.5 of 25 MB, and reported no stall. With no UDP at all it saved in 6 s.

**Cause.** Only a handshake that times out, or a link that carries nothing at all, counts against UDP. One acknowledgement clears the doubt.

**Fix.** A link that a player has dialled to a public address is judged every 3 s. If three times in a row it brought under 1 Mbit/s and lost a twentieth of its packets, the player asks the same peer for its key by TCP, 24 times. If none of those takes 150 ms longer than the quickest, TCP is losing nothing, and the link is dialled anew by TCP. On a line that is really slow or lossy, TCP loses packets too, and the link stays.

**Test.** `a_player_whose_udp_is_throttled_to_a_trickle_turns_to_tcp` was the expected failure. `a_player_whose_line_loses_tcp_too_stays_on_udp` shows the other side. The script says mended.

**Cost.** A few short TCP connections for a slow, lossy link, at pauses that double. A firewall that lets through over 1 Mbit/s of a link is not noticed, and the player goes on at that speed.
