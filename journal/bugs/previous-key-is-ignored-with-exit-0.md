# `--previous-key` is ignored, with exit 0

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's tools.

**How it showed.** After a handover, a channel was begun with the new key alone. The handover's command then did nothing to it, and launchers that pinned the first key refused it.

**Cause.** A previous key that was not the channel's present one was dropped without a word.

**Fix.** `promote` fails unless the channel ends up with a handover from that key, and unless it keeps every handover that it had. A new channel takes the handovers of those in its folder that the same key signs.

**Test.** `a_previous_key_that_hands_nothing_over_is_refused` and `a_new_channel_takes_the_handovers_and_the_renewal_key_of_those_beside_it`.

**Cost.** None.
