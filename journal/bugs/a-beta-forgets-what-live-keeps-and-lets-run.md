# A beta forgets what the live release keeps and lets run

Found as new. Severity S1. Mended.

**Found by.** The independent test of a studio's month by the manual, on real processes.

**How it showed.** A hotfix added `--keep` and `--executable`. The next version went live by way of a beta, reset players' settings, and could not start.

**Cause.** A push inherited only from its own channel, and `promote` compared nothing.

**Fix.** A push also follows the players' release, and `promote` refuses one that keeps or runs less than the release that it replaces. See [a channel's history](../a-channels-history.md).

**Test.** `a_beta_inherits_what_a_hotfix_keeps_and_lets_run_and_an_older_beta_is_refused`.

**Cost.** A promotion reads one or two more manifests.
