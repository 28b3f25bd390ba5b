# A part that was fetched of a beta kept the live game out

Found as new. Severity S3. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** In an empty folder, a player fetched only a part that the beta had added. An update by the live channel then exited with 2.

**Cause.** A folder with no game took a fetch's choice of parts for its own.

**Fix.** A choice that only a fetch has made does not count for a release with none of its parts. That release gets the default, which is all parts.

**Test.** `a_part_that_was_fetched_of_a_beta_does_not_keep_the_live_game_out`.

**Cost.** None.
