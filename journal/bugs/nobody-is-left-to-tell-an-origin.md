# An origin that was down does not learn of a withdrawal that only players had

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With the only origin down and no seeder, `withdraw --peer` named a player. It confirmed, told its neighbours, and exited. The
origin came back, and newcomers saved the patch.

**Cause.** A player must exit after a withdrawal, so no running peer has it. To the origin and the newcomer, everything that they can read or reach is
just as if there had been no withdrawal. To refuse then would stop every launch after an origin's restart.

**At first.** None seemed possible in the peers. The statement's file reaches the origin if it is put beside its manifest, as [the
guide](../../docs/guide/servers.md#add-or-move-an-origin) says. `withdraw` prints `no answer` for each origin that needs it.

**Test.** Those of the last fix.

**The last fix.** `withdraw` fails until every origin has confirmed, and names the others. An origin that comes back asks the other origins and the mirrors before it says yes. [One case is left](a-lone-origin-with-an-empty-disk-says-yes.md). [The design](../only-a-yes.md) has the reasons. The tests are `withdraw_fails_and_names_an_origin_that_has_not_confirmed` and `an_origin_that_was_down_asks_a_mirror_before_it_says_yes` in `crates/cli/tests/commands/only_a_yes.rs`.
