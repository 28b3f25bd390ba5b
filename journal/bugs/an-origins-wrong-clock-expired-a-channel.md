# An origin's wrong clock stopped every right player

Found as new. Severity S2. Partly mended.

**Family.** Wrong clocks.

**Found by.** The independent test of the known issues.

**Promises.** 5f.

**How it showed.** An origin with no time servers was eight days ahead. Right players waited on "the channel has expired". A step of its clock refused them all for a moment.

**Cause.** The origin stated its own clock, and expired channels by it, whatever it had seen.

**Fix.** [It abstains after a step of its clock](../when-an-origin-doubts-its-clock.md). Doubting the clock by the ledger's dates was undone, since it [confirmed expired channels](a-restarted-origin-confirmed-an-expired-channel.md) and [let wrong clocks in](a-push-from-a-fast-clock-let-wrong-clocks-in.md).

**Test.** `with_no_time_servers_a_step_is_not_stated_until_it_is_undone_or_vouched_for` in `crates/protocol/tests/rules/origin_clocks.rs`.

**Cost.** Wrong clocks are served during the doubt.

**Still open.** If an origin has no time servers, and its clock was wrong from its start, right players take its time, and those with `--strict-clock` wait. If that clock is past a channel's expiry, all of the channel's players wait.
The expected failures are `an_origin_that_started_a_minute_ahead_states_no_time` and `an_origin_that_started_a_term_ahead_stops_no_right_player`.
