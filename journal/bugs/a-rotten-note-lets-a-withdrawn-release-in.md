# A rotten note let a withdrawn release into an untouched game

Found as new. Severity S1. Mended.

**Found by.** A developer, while mending [an unread record](an-unread-record-left-a-mixed-game.md).

**How it showed.** Only in its test: an update died just before its first change, one bit of its note `before` flipped, and the release was withdrawn.
The next run installed it.

**Cause.** [The note of what was before](an-untouched-game-counted-as-begun.md) is all that tells an untouched game from a half updated one. It was
kept once, and with a wrong checksum it counted as none.

**Fix.** It is kept twice, like the record. The copy is read only while the note is there and damaged. If both have rotted, the game still counts as
half updated, which is the likelier state, and the update is finished.

**Test.** `a_withdrawn_release_stays_out_though_the_note_of_what_was_before_has_rotted`, which was the expected failure.

**Cost.** One more note to write and sync before an update's first change, about as large as the old record.

**Independent check.** An independent tester killed an update at 21 points, left the note sound or damaged it or its copy in four ways, and withdrew
the release. In all 105 runs an untouched game stayed as it was, and a changed one was finished.
