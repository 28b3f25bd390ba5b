# Strangers' forged statements hid a withdrawal from players

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** 200 callers with no ticket sent forged statements to the origin of a withdrawn release, 20 Mbit/s in all. It then took over 3 s to greet anyone, so an `update` that needed no download
installed the withdrawn release and exited with 0, in 18 tries of 18.

**Cause.** That of [the same flood before a withdrawal](forged-statements-stopped-an-origin.md): every forgery that a link had brought was checked, ahead of an honest caller's greeting.

**Fix.** The same: nothing more is read from a link that has sent one. In the tester's script `update` now exits with 11 within 0.2 s, in 6 tries of 6, and likewise under a flood of other small messages.

**Test.** `after_a_forged_statement_no_more_from_that_link_are_checked` in `crates/cli/tests/commands/statements.rs`, which failed without the fix. A withdrawn source screens its inputs with the same code.

**Cost.** None.

**Independent check.** An independent tester flooded a withdrawn origin from 100 to 200 strangers with forged statements, oversized ones, small
messages and links that they kept open. `update` exited with 11 within 0.4 s, in 24 tries of 24.
