# Another account's files left a game half updated, or stopped every update

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** Every update ended in its commit if a file or a dropped folder lay in another user's sticky folder, or if an unreadable old file had a second name. A folder of saves that could not be read stopped even an update with nothing to do.

**Cause.** The checks before a commit knew nothing of the sticky bit, left out litter, and opened no file that has two names. And every listed folder was synced.

**Fix.** Those are checked before the first change. A dropped folder that is stuck stays. A folder that may not be read is not synced if the release has only kept files in it.

**Test.** `what_belongs_to_another_account_leaves_no_game_half_updated`.

**Cost.** An ordinary user looks once more at each file that is replaced, at each check.
