# A stale manifest takes back a game that has no record

Found as new. Severity S1. Mended.

**Found by.** An independent test of the known bugs.

**How it showed.** Version 2 was copied without `.patchswarm`. Version 1's manifest replaced its files, left one of its paks, and exited with 0.

**Cause.** Only the record gave the installed number.

**Fix.** An origin's answer says whether the release has been replaced. If so, and the game has a file in a form that the release does not know, the update exits with 3 before its first change. With no origin in reach nothing can tell a later game from an earlier one, so `--unconfirmed` and `--web-confirms` go without this guard.

**Test.** `a_replaced_manifest_does_not_take_back_a_game_that_has_no_record`.

**Cost.** The refusal comes after the download. A damaged or very old game with no record needs `--allow-older` too, if it is given a manifest while the origin serves a later release.
