# A policer of outgoing UDP keeps a player off TCP

Found as new. Severity S3. Open.

**Family.** Slow downloads.

**Found by.** An independent test of the core, on real processes.

**Promises.** Z125.

**How it showed.** The network passed three of a player's outgoing UDP packets a second. It got about 1.5 of its 20 Mbit/s, and never opened TCP, in 2 of 2 runs. With one packet a second, or none, it finished. With ten it had about half its speed.

**Cause.** By reading, `crates/pacing/src/race.rs` counts only the packets that fail to reach the player. Its own lost acknowledgements and requests start no race with TCP, and the trickle keeps the link alive.

**Fix.** None yet. Left to try: count the host's own lost packets towards a lossy span.

**Test.** It has no expected failure yet. It has been shown only by the speed of real processes.

**Cost.** None.

**Still open.** On a network that passes only a few outgoing UDP packets a second, a player can get under a tenth of its speed, and does not turn to TCP.
