# One push from a fast clock let every wrong clock in

Found as new. Severity S1. Mended.

**Found by.** The independent test of the mends to the player's side, before any release had the fault.

**How it showed.** After a push from a machine that was an hour ahead, an origin with a right clock and no time service abstained. Players that were ten minutes off were not refused, even with `--strict-clock`.

**Cause.** The origin believed the ledger's date over its own clock. That date is only the pushing machine's clock, and no later push takes it back.

**Fix.** A ledger's dates are no reason for [an origin to doubt its clock](../when-an-origin-doubts-its-clock.md).

**Test.** `a_ledger_from_a_fast_clock_does_not_keep_an_origin_from_telling_the_time` in `crates/protocol/tests/rules/origin_clocks.rs`.

**Cost.** An origin with no time servers that started with a slow clock states that clock again.
