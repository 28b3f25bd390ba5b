# A promotion that changed nothing superseded a hotfix

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**How it showed.** `promote 1.1 --percent 5` was run a second time while a hotfix was being pushed. The hotfix ended as `superseded`, with exit 0.

**Cause.** Every promotion of a release that was not the live one gave the channel its turn.

**Fix.** Only one that changes the release's share does.

**Test.** `a_promotion_that_changes_nothing_supersedes_no_hotfix`.

**Cost.** None.
