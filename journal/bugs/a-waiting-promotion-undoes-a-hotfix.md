# A command that has waited for an origin undoes a later one

Found as new. Severity S1. Mended.

**Found by.** The independent test of the operator's tools, on real processes.

**How it showed.** A `promote` that was waiting for an origin replaced a hotfix that had been pushed meanwhile. So did the second run of a push that had given up waiting.

**Cause.** A promotion had no place in the order of commands, and a push that had committed took a new one in each run.

**Fix.** Both yield to a command with a later turn. See [a channel's history](../a-channels-history.md).

**Test.** `a_command_that_has_waited_for_an_origin_undoes_no_later_one`.

**Cost.** `promote` too can end as `superseded`.
