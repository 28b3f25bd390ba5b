# A fetch that was cancelled while it checked the game deleted the earlier, finished fetch

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** `--fetch-only --parts en` ended with `fetched`. A fetch with one more part was cancelled during `checking`, and all of the first download was deleted.

**Cause.** A cancel took the release's last reservation for its own. But a run reserves only once it has a plan.

**Fix.** Cancelling a fetch leaves the last reservation if all its objects are saved, and says so. Cancelling an update still deletes it.

**Test.** `a_fetch_that_is_cancelled_before_its_plan_keeps_the_earlier_one`.

**Cost.** None.
