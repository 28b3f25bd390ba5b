# On Windows, a kept file that the running game held stopped `--fetch-only`, `status` and `verify`

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads, under Wine.

**How it showed.** The game had its profile open, and shared it with nobody. After 20 s `update --fetch-only` and `verify` ended with 6, and `status` with 1.

**Cause.** A kept file [went unread](an-unreadable-kept-file-stops-every-update.md) only if access to it was denied, which is another error.

**Fix.** One that is held counts as there too, with no wait. `status` ends with 6 for any other file that is held.

**Test.** `a_kept_file_that_the_game_shares_with_nobody_stops_no_fetch`.

**Cost.** None.
