# One caller that kept hanging up could stop a slow origin or seeder from serving

Found as new. Severity S2. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** In a stress launch with every attack in the draw (seed 21000519), four players never saved. Their one origin had 1.5 Mbit/s, and one ticket called it 52 times a second.
Every request stood for five seconds and was cancelled.

**Cause.** Handshakes go ahead of all blocks. [Only players limited them](handshakes-filled-a-slow-uplink.md), since a source's uplink was taken to be wide.

**Fix.** While a source has blocks to send, callers get half of its uplink, after a second in which they may have all of it. Once that is used up, one address can still have a quarter of it.
The simulator runs the same code for sources, and in that launch every player now saves within 27 s.

**Test.** `ceaseless_callers_get_about_half_of_a_busy_source_and_a_newcomer_its_turn` in `crates/net/src/callers.rs`, and
`a_caller_that_keeps_hanging_up_does_not_stop_a_slow_origin_from_serving` in `lab/sim/tests/ceaseless_callers.rs`.

**Cost.** A busy source takes a lasting crowd of callers at half the pace. Callers from more than four addresses can fill that half, and an honest one may then have to call several times.

**Independent check.** On real processes, the lab's `redial` attacker left a player half of its rate from an origin of 1.5 Mbit/s. But a stranger at one address that left 32 to 39 handshakes a second unfinished
cut it from 10.5 blocks a second to under one, since each is priced at 2,700 bytes and costs about 6,300 with its repeats.
