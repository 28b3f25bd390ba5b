# An empty note counts as a vouch

Found as new. Severity S1. Mended.

**Found by.** A lead of an independent test of the operator's commands.

**How it showed.** An origin said yes with an empty `ID.vouched` in its state folder. A crash can leave one, and a backup of that folder then said yes after a withdrawal that it had missed.

**Cause.** The note tells of its own birth, so that a copy does not count. An empty one was let through for the sake of an unreleased program that wrote nothing into it.

**Fix.** An empty note counts for nothing, and a sound one is never written again.

**Test.** `an_empty_note_of_a_vouch_counts_for_nothing`, which failed before. It replaces a test of the opposite.

**Cost.** An origin that has such a note needs one more `vouch`.
