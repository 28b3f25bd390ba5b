# An origin that was down does not learn of a withdrawal that only players had

Found as new. Severity S1. No fix is possible.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With the only origin down and no seeder, `withdraw --peer` named a player. It confirmed, told its neighbours, and exited. The
origin came back, and newcomers saved the patch.

**Cause.** A player must exit after a withdrawal, so no running peer has it. To the origin and the newcomer, everything that they can read or reach is
just as if there had been no withdrawal. To refuse then would stop every launch after an origin's restart.

**Fix.** None is possible in the peers. The statement's file reaches the origin if it is put beside its manifest, as [the
guide](../../docs/operations.md#changing-a-launch) says. `withdraw` prints `no answer` for each origin that needs it.

**Test.** `an_origin_that_was_down_learns_of_it_though_all_who_knew_have_exited` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Still open.** An origin that was down during a withdrawal goes on serving the patch if no seeder or other origin that knows is running, until the
statement's file is put beside its manifest. The expected failure is `an_origin_that_was_down_learns_of_it_though_all_who_knew_have_exited`.
