# A call back by UDP undid the turn to TCP

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to the transport.

**How it showed.** A throttled player left its link, the origin called it back by UDP, and it stayed on that trickle. Clean lines of 0.5 and 1 Mbit/s were also taken for a trickle as they began.

**Cause.** Only dialled links were watched, and one lossy stretch was enough.

**Fix.** A player takes no call by UDP from a peer that it now dials by TCP. A trickle must last for three stretches.

**Test.** The end of `a_player_whose_udp_is_throttled_to_a_trickle_turns_to_tcp`.

**Cost.** The turn comes 5 s later.
