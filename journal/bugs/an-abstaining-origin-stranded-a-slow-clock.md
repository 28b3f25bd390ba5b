# An abstaining origin stranded a slow clock

Found as new. Severity S2. Mended.

**Found by.** The independent test of the swarm.

**How it showed.** While all time servers were down, a new player whose clock was an hour behind was refused, and stalled.

**Cause.** An abstention states the last reading. That lower bound refused the clock, but only a pair of bounds could correct one.

**Fix.** After an interval of abstentions, such a clock is raised to the lower bound, unless it has `--strict-clock`. It is corrected again once an origin knows the time.

**Test.** `while_origins_only_abstain_a_slow_clock_is_raised_to_their_lower_bound` in `crates/protocol/tests/rules/corrected_clocks.rs`.

**Cost.** The raised clock is still behind by the outage's length. A player whose only stamp with a time took over `2S` still waits for the outage to end.
