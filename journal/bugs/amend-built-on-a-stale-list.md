# `amend` undid an earlier amendment that it had failed to learn of

Found as O12. Severity S1. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** With the origin silent for 8 s, a second operator's `amend` dropped a mirror and handed out one origin's key twice, and exited with
0.

**Cause.** It went on when nobody had answered its request for the latest statement.

**Fix.** It then writes nothing and exits with 7, unless it is given `--origins-down`. It also fails if another statement has outranked its own
meanwhile.

**Test.** `nothing_is_built_on_a_list_that_nobody_has_confirmed_unless_that_is_asked_for` in `crates/cli/tests/commands/amendments.rs`.

**Cost.** Moving an origin that is already dead, with no other peer in reach, needs the new option. [So does any amendment while an origin is silent](amend-took-one-origins-word-for-all.md), by a later fix.

**Independent check.** The script that first showed it passes. Nothing else was run.
