# The simulator queued calls in a downlink without limit

Found as new. Severity S3. Mended.

**Found by.** A developer, in a stress launch with every attack in the draw (seed 32000406).

**How it showed.** Two callers sent 4 Mbit/s of calls to an origin whose downlink had 0.7. After 4.5 s it never received another message, and 22 of 28 players did not save.

**Cause.** It was the lab's error. Only chunks were held to the downlink's buffer, so the calls' queue grew by nearly five seconds in every second.

**Fix.** A call that does not fit is lost, as [the simulator's page](../../lab/sim/README.md) always said, and comes again after a second. The attacker does not pay for that repeat, so the flood is if anything too strong. Everyone in
that launch now saves, the last after 206 s.

**Test.** `a_flood_of_calls_is_dropped_by_a_downlink_and_does_not_queue_there_for_ever` in `lab/sim/tests/ceaseless_callers.rs`.

**Cost.** None.

**Independent check.** An independent tester read the change, and did not run it. It is kinder to a flooded peer only in dropping the calls that a real downlink would drop, and it changes no test, limit or seed.
A second developer read the fix and undid it, and the test then failed.
