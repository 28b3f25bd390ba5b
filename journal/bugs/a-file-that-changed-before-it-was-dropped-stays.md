# With no record, a file that changed before it was dropped stays in the game

Found as new. Severity S1. Open.

**Found by.** [An independent attack](../attacking-the-yes.md), in 3 of 360 random histories, all of one set of releases.

**How it showed.** Version 2 put a folder in the place of a link, and had no delta from version 1. Version 3 dropped the folder. A player with version 1 and no record kept the link, and `update` ended with 0. A file whose bytes changed stays likewise.

**Cause.** A release lists a dropped file with the hashes that the last release and its deltas knew. One with another hash may be the player's own, and is left alone.

**Fix.** None. Every release would have to carry the hashes of every earlier version of each file.

**Cost.** None.

**Still open.** A player with no record keeps a dropped file if it is older than any version of it that the release knows. Give `--from` for each build that was installed by other means.
The expected failure is `a_dropped_file_goes_though_it_is_older_than_the_release_knows`.
