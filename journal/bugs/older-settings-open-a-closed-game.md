# A push with older settings opens a closed game

Found as new. Severity S1. Mended.

**Found by.** The independent test of the operator's tools, on real processes.

**How it showed.** The studio closed an open game. A job on a release branch pushed with the earlier settings, and strangers and banned accounts got its release.

**Cause.** A release's terms took `open` from the settings alone.

**Fix.** `push` refuses `open = true` while the ledger says otherwise.

**Test.** `older_settings_do_not_open_a_game_that_has_been_closed`.

**Cost.** Opening a game needs one `repair`.
