# An origin hands production the staged release

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** Production's channel was a copy of staging's, and an origin followed both. After a hotfix on production, a player with its previous copy installed the release that was only staged.

**Cause.** [A fix](an-origin-mixes-up-two-channels-of-one-name.md) gave a channel a new id whenever it was promoted from another folder. That left the old id to staging alone, so the origin saw no dispute and sent staging's file.

**Fix.** That part of the fix is undone. A promotion keeps the id, wherever the file lies. The two places then stay in dispute, and the origin sends neither file.

**Test.** `a_hotfix_on_a_copy_leaves_the_staged_release_to_nobody`.

**Cost.** One of the two [gets no yes](staging-stops-the-live-channel.md).
