# A new part takes files from players who have chosen other parts

Found as new. Severity S1. Mended.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** A release made a part of the campaign, which every install had. `update` deleted it from each install that had named its parts, and `release` had said nothing.

**Cause.** `release` compared paths, and not who gets them.

**Fix.** It is a mistake if a file enters a part from another or from none, under its old path or with its old bytes. A game's first parts are spared, since nobody has left one out yet.

**Test.** `files_that_move_into_a_part_are_refused_if_players_may_have_chosen_others`.

**Cost.** Such a release needs `--force`, once the launcher asks for the part.
