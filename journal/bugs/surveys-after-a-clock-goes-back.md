# Surveys missed most of the swarm after their origin's clock was set back

Found as R3. Severity S3. Partly mended.

**How it showed.** Once, on real processes, an origin whose clock had been ahead got 8 answers of 18.

**Cause.** A survey is numbered by its origin's wall clock. For three rounds, peers take one with an earlier number for a replay. We found this by
reading, and did not repeat that run.

**Fix.** An origin numbers each survey after its last.

**Test.** `surveys_stay_in_order_when_their_origins_clock_is_set_back` in `crates/protocol/tests/rules/surveys.rs`.

**Cost.** None.

**Still open.** If the origin is also restarted, the dashboard can count too few peers for up to three rounds of surveys. The expected failure is
`surveys_stay_in_order_across_a_restart_with_an_earlier_clock`.
