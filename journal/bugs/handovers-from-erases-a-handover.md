# `--handovers-from` erases a handover

Found as new. Severity S1. Mended.

**Found by.** A second independent test of the operator's tools.

**How it showed.** The other channel had been begun after the first handover. Taking its keys stripped that handover from the live channel, and launchers that pinned the first key were shut out.

**Cause.** Only the channel's present key had to survive.

**Fix.** Every key must. A new channel also takes the handovers of those beside it, so that the two seldom differ.

**Test.** `a_previous_key_that_hands_nothing_over_is_refused`.

**Cost.** None.
