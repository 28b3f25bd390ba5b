# A wrong clock deleted a pre-load

Found as new. Severity S3. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** With the clock a year behind, a check of the live game deleted what had just been fetched.

**Cause.** A note from the future counted as old.

**Fix.** It no longer does. Under a channel, the time at which that was signed must show the 30 days too.

**Test.** `a_preload_goes_after_a_month_but_not_if_its_note_is_damaged_or_from_the_future`.

**Cost.** With no channel, only the player's clock can tell the age.
