# Saves stayed behind if a folder was there under both spellings

Found as B77. Severity S1. Mended.

**Found by.** An independent test of installs.

**How it showed.** An empty `profile` beside `Profile` was enough. The saves stayed where the new version does not look, and nothing said so.

**Cause.** A respelled folder could only be renamed, which needs the new name to be free.

**Fix.** Its contents are moved over one by one. Whatever finds its name taken stays, and is reported as `left`.

**Test.** `saves_join_a_folder_that_has_the_new_spelling_already_and_replace_nothing`.

**Cost.** None.
