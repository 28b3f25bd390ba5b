# A release that only added files, or a later part, changed the game without its launcher's consent

Found as new. Severity S1. Mended.

**Found by.** A review of [the fix to `playable`](the-play-button-did-not-follow-the-commit.md).

**How it showed.** While a release that only adds files was committed, `playable` stayed true and `installed` said `half_updated`. And a later part moved a file out of its way in spite of `setPlaying(true)`.

**Cause.** `changing` was left out for every commit that only adds, though only one that adds a part leaves the game playable. A run that had once called the game playable was never refused anything.

**Fix.** `changing` comes exactly when the record is about to say `half_updated`, and the launcher refuses each one while the game is played.

**Test.** `the_button_is_off_before_a_release_that_only_adds_a_file_is_put_on_record` and `a_later_part_takes_no_file_from_a_game_that_is_being_played`.

**Cost.** None.
