# With no record, a file that changed before it was dropped stays in the game

Found as new. Severity S1. Mended.

**Found by.** [An independent attack](../attacking-the-yes.md), in 3 of 360 random histories, all of one set of releases.

**How it showed.** Version 2 put a folder in the place of a link, and had no delta from version 1. Version 3 dropped the folder. A player with version 1 and no record kept the link, and `update` ended with 0. A file whose bytes changed stays likewise.

**Cause.** A release listed a dropped file with the hashes that the last release and its deltas knew. One with another hash may be the player's own, and is left alone.

**Fix.** Each release also carries the earlier forms of the paths that it still has, and they join the dropped files when their path goes.

A form that no release in the chain of `--keys` has seen cannot be told from the player's own file, so it is neither deleted nor passed over. If the game beside it is no version that the release describes,
it may well be that version's, and it is set aside. Beside a whole version that lacks the path, or beside no game, it is more likely a save. It then stays, and `update` reports it as `left`.

**Test.** `a_dropped_file_goes_in_any_form_that_a_release_has_had`, `a_dropped_file_goes_though_it_is_older_than_the_release_knows` and `beside_a_version_without_that_path_or_beside_no_game_it_stays_and_is_reported`.

**Cost.** Up to 1 MiB more in the index, which is about 30,000 pieces. The oldest forms are forgotten first. A player with no record and an unknown version has a save set aside, if a release once had a file at its path.
