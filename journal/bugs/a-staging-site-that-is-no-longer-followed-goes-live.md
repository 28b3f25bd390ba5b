# A staging site that is no longer followed goes live

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** Production's channel was a copy of staging's. An origin that had followed both was restarted for production alone, and gave its players the staged release.

**Cause.** The store took its copy of staging's file for production's under another spelling, and it was the later one.

**Fix.** At first, another place's copy no longer counted if it had had a higher release number. Since [the ledger](../the-ledger.md), a staging site [has a channel of its own name](staging-stops-the-live-channel.md), and that rule is gone.

**Test.** `a_release_that_is_only_staged_leaves_the_live_one_to_its_players`.

**Cost.** None beyond that refusal.
