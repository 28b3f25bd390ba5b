# A damaged ticket kept a game half updated, in the C library

Found as new. Severity S2. Mended.

**Found by.** A look for the same mistake, after it was mended in the command.

**How it showed.** With an empty or damaged `ticket`, `patchswarm_update` failed at once and left a mix of two versions, though the disk held all that was needed to finish it.

**Cause.** The ticket was read with the other options, before there was a job.

**Fix.** For a half updated game the job starts, finishes the game from the disk, and then ends with that error. Otherwise the call itself fails, as before.

**Test.** `a_half_updated_game_is_finished_before_a_damaged_ticket_is_refused`.

**Cost.** None.
