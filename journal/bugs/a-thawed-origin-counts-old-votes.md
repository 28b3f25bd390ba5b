# A thawed origin counts the votes of neighbours that have gone

Found as K5. Severity S3. Open.

**How it showed.** In seeds 2202, 5101553 and 5104631 an origin that had been frozen began its doubt too late, or ended it too late once its clock
was put right. In the last two that was by under 0.1 s. No player was stranded.

**Cause.** To the origin a freeze takes no time, so the last votes of those that left meanwhile still look fresh. It drops them after `5T/4` of
silence, and the promises allow `T` and a round trip.

**Fix.** None yet. A live neighbour may be silent for `9T/8`, so dropping votes sooner would leave liars a majority for a moment in each interval.
The origin would have to ask for new votes when it first hears a dissent, which takes a new message.

**Test.** The expected failure below, in `crates/protocol/tests/rules/origin_clocks.rs`.

**Cost.** None.

**Still open.** After a freeze, an origin can be part of a key interval late in reporting that it doubts its clock, or that it no longer does.
The expected failure is `a_thawed_origin_doubts_its_clock_within_an_interval_whoever_has_gone`.
