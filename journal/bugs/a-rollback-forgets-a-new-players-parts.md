# A rollback forgot a new player's parts

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to installs.

**How it showed.** After `--fetch-only --parts` into an empty folder and a rollback, a plain update installed every part.

**Cause.** A fetch noted its parts only under its own release, to protect a live game, though there was none.

**Fix.** In a folder with no record and no sign of the game, a fetch's choice is the install's too.

**Test.** `a_new_players_parts_outlast_a_rollback`.

**Cost.** A sealed release hides its paths, so for that the folder must be empty.
