# Throttled UDP keeps a player from TCP

Found as new. Severity S2. Open.

**Found by.** An independent test of the transport.

**How it showed.** A firewall let in 20 UDP packets a second, and all TCP. After 120 s the player had 1.5 of 25 MB, and reported no stall. With no UDP at all it saved in 6 s.

**Cause.** Only a handshake that times out, or a link that carries nothing at all, counts against UDP. One acknowledgement clears the doubt.

**What to try.** Open a tunnel beside a source's link that stays slow and lossy, and keep the faster.

**Still open.** A player whose firewall lets through only a trickle of UDP does not turn to TCP, and crawls without reporting a stall. The expected failure is `a_player_whose_udp_is_throttled_to_a_trickle_turns_to_tcp`.
