# Cancelling a hotfix during play deleted a finished pre-load

Found as new. Severity S2. Mended.

**Found by.** A review of [the fix to updates during play](an-update-during-play-ended-wrongly.md).

**How it showed.** During one play a launcher fetched a sealed release, went back to the live channel, and cancelled the hotfix that it found there. The pre-load was deleted too.

**Cause.** A cancel deleted all that the open update had fetched ahead, on any channel.

**Fix.** A pre-load no longer counts as the update's own once the launcher has left its channel.

**Test.** `a_cancelled_hotfix_leaves_the_pre_load_that_was_fetched_during_the_same_play`.

**Cost.** None.
