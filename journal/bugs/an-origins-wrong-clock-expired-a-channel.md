# An origin's wrong clock stopped every right player

Found as new. Severity S2. Partly mended.

**Family.** Wrong clocks.

**Found by.** The independent test of the known issues.

**Promises.** 5f.

**How it showed.** An origin with no time servers was eight days ahead. Right players waited on "the channel has expired". A step of its clock refused them all for a moment.

**Cause.** The origin stated its own clock, and expired channels by it, whatever it had seen.

**Fix.** [It abstains while it doubts its clock](../when-an-origin-doubts-its-clock.md), and a clock that nothing vouches for expires no channel. That also holds while its time servers have yet to answer.

**Test.** `an_origin_whose_unkept_clock_is_past_the_expiry_abstains_and_a_right_player_installs` has real processes. `crates/protocol/tests/rules/origin_clocks.rs` has the step, the ledger's dates and the expiry.

**Cost.** Wrong clocks are served during the doubt. After a restart, an origin whose clock nothing vouches for confirms an expired channel's release for up to one more term.

**Still open.** If an origin has no time servers, and its clock was wrong from its start but fits the ledger's dates, right players take its time, and those with `--strict-clock` wait.
The expected failure is `an_origin_that_started_a_minute_ahead_states_no_time`.
