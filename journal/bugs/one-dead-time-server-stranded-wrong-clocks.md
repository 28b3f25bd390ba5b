# One dead time server of two stranded wrong clocks

Found as new. Severity S2. Mended.

**Found by.** The independent test of the swarm.

**How it showed.** 500 s after one of two servers had stopped, a player with a wrong clock was refused and never corrected.

**Cause.** Each stamp held all the drift that was possible since the last majority, so it widened by 2 ms a second until it could set no clock.

**Fix.** A stamp holds the answer and the last majority's time, carried on with no drift. Drift only widens which answers fit, by at most `S/2`. Beyond that the origin abstains and warns. Renewing the majority's time from the lone answer was rejected, since a false server could walk it away.

**Test.** `a_long_outage_of_one_server_of_two_widens_no_stamp` in `crates/protocol/tests/rules/origin_clocks.rs`.

**Cost.** At the default skew, a machine that drifts by 20 ppm abstains after about five hours with one server. Until then only the log tells of the dead server.
