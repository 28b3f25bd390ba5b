# An origin that follows no channel let `renew` undo a promotion

Found as new. Severity S1. Mended.

**Found by.** An independent test of the studio's commands.

**How it showed.** `renew` signed an old copy of a channel, though the mirror and the note beside the key showed a later one.

**Cause.** Those were asked only if no origin answered, and any answer counted.

**Fix.** They are always asked. A `promote` of a channel onto itself always reads the note too.

**Test.** `an_old_copy_is_not_renewed_on_the_word_of_an_origin_that_follows_nothing`.

**Cost.** Each renewal asks every mirror. A studio that abandons a promotion by restoring the old file must promote the live release's manifest again.
