# What blocked a new spelling was met only in the commit, and left the game half updated

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A release changed only the case of two folders and of a kept file. Every update then ended with the game half updated if one was a mount point, had a subfolder that could not be read, or held a player's folder where the release has a file. A rollback mostly failed too.

**Cause.** The checks before a commit covered what is replaced or removed, but not what is renamed or merged. A folder in the way was sought under the old spelling of its parent only.

**Fix.** Those renames are checked with all else, before the download and again before the first change. The update names the obstacle, and leaves the old game ready.

**Test.** `so_is_whatever_keeps_a_folder_or_a_kept_file_from_taking_a_new_spelling`, and `a_players_folder_that_would_come_into_a_files_way_is_refused_before_anything_changes`.

**Cost.** A folder that changes its spelling is listed at each check.
