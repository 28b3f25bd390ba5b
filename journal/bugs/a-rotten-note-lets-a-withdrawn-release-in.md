# A rotten note lets a withdrawn release into an untouched game

Found as new. Severity S1. Open.

**Found by.** A developer, while mending [an unread record](an-unread-record-left-a-mixed-game.md).

**How it showed.** Only in the expected failure.

**Cause.** [The note of what was before](an-untouched-game-counted-as-begun.md) is all that tells an untouched game from a half updated one. It is kept once, and with a wrong checksum it counts as none.

**Fix.** None. Heeding the withdrawal in that case would leave a game that is really half updated unplayable, and that is the likelier state. A second copy of the note was not tried.

**Test.** None but the expected failure.

**Cost.** None.

**Still open.** If an update dies just before its first change, its note `before` then rots, and the release is withdrawn, the next run installs that release.
The expected failure is `a_withdrawn_release_stays_out_though_the_note_of_what_was_before_has_rotted`.
