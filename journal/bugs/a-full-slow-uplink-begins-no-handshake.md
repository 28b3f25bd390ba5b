# A very slow uplink can stay too full to begin a handshake

Found as new. Severity S2. Open.

**Found by.** A simulation of `scenarios/kestrel-25k.toml` at `ac2cdf52`, with every count but the origins' divided by 16, and a deadline of 125 s.

**How it showed.** `asia-slow-23`, with 0.2 Mbit/s up, expelled a polluter after 2.08 key intervals. It gained no link from 58 s until it had lost its last, at 76 s.

**Cause.** Partly traced. Its dials failed after exactly one second. That is how long a handshake waits for room on the uplink (`lab/sim/src/net/connect.rs`). We do not know what filled the uplink, or whether real processes do the same.

**Fix.** None yet. To try: keep a small share of the uplink for handshakes.

**Test.** None.

**Cost.** None.

**Still open.** In a simulation, a player with an uplink of 0.2 Mbit/s could open no link for about 20 s, and expelled a polluter 0.4 s late.
