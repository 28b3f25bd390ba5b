# A lingering update reported a damaged game as saved

Found as new. Severity S1. Mended.

**Found by.** Three independent tests: those of installs, of the launchers' libraries, and of a studio's history.

**How it showed.** A file rotted while an update lingered. The next release was then installed, by `install` or `--keep-current`, with `saved` and exit 0, and `verify` exited with 5.

**Cause.** Each later release was installed as if `--quick` had been given, since the run had verified the game once. That may have been weeks ago.

**Fix.** An install takes the caller's own `quick`. Only the fetch in the background goes by the files' lengths and times, and it reports nothing of the game.

**Test.** `a_later_release_is_saved_only_once_the_whole_game_is_checked`.

**Cost.** Each later install reads the whole game, as a new `update` does. `--quick` avoids that.
