# Strangers' forged statements made a seeder expel polluters late

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** While 450 callers with no ticket sent it forged statements, a seeder shut polluters out up to 13 s after its origin had, with a key interval of 5 s.

**Cause.** That of [the same flood at an origin](forged-statements-stopped-an-origin.md): the origin's log waited behind about 800 checks of signatures for each caller.

**Fix.** The same: nothing more is read from a link that has sent one. In the tester's script the seeder now lags by under 0.2 s, for 10 polluters of 10.

**Test.** `after_a_forged_statement_no_more_from_that_link_are_checked` in `crates/cli/tests/commands/statements.rs`, which failed without the fix.

**Cost.** None.
