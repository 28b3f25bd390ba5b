# An origin whose clock is wrong is not refused

Found as new. Severity S3. Open.

**How it showed.** The brief says that peers whose clocks are too far off are refused. On real processes an origin with such a clock reported a doubt,
and went on serving blocks.

**Cause.** [That is the design](../../docs/protocol/clocks.md#origins). An origin has only its neighbours' word for the time.

**Fix.** None. If it stopped when outvoted, the liars among its neighbours could stop a right origin, which 5f forbids, and a lone origin with a wrong
clock would strand every player. While it doubts, its stamps state both times. No check of a block rests on its clock.

**Test.** The expected failure below, in `crates/protocol/tests/rules/origin_clocks.rs`.

**Cost.** None.

**Still open.** An origin whose clock is too far off goes on serving, and only reports that it doubts its clock. The expected failure is
`an_origin_whose_clock_is_shown_to_be_wrong_stops_serving`.
