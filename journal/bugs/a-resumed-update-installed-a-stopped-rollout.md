# A resumed update installed a rollout that had been stopped

Found as new. Severity S1. Mended.

**Found by.** The independent test of installs.

**How it showed.** An update was killed after it had noted its commit, and before its first change. The studio lowered the rollout to 0%. With the CDN down, the next run installed the release all the same.

**Cause.** The manifest that is kept for a half updated game had no lot, and whoever has none may take any release that the channel names.

**Fix.** The kept manifest has the install's lot, and every try goes by the run's lot ([one rule](../one-rule-for-a-channel.md)). A true mix of two versions is still finished without a question.

**Test.** `a_commit_that_has_changed_nothing_is_not_resumed_once_its_rollout_is_stopped`.

**Cost.** None.
