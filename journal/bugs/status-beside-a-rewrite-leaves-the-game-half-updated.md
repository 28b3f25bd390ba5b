# `status` beside a rewrite left the game half updated

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs.

**How it showed.** On a slow disk, one `status` during a rewrite ended the update with 6.

**Cause.** As for [`status` beside any update](status-beside-an-update-makes-it-fail.md), whose page says what remains on Windows.

**Fix.** As there.

**Test.** `status_is_not_taken_for_the_running_game`.

**Cost.** As there.
