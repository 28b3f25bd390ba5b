# A part that was fetched of a beta keeps the live game out

Found as new. Severity S3. Open.

**Found by.** An independent test of the latest fixes.

**How it showed.** In an empty folder, a player fetched only a part that the beta had added. An update by the live channel then exited with 2.

**Cause.** A folder with no game takes a fetch's choice of parts for its own.

**Still open.** After `--fetch-only --parts` in an empty folder, installing a release that has none of those parts needs `--parts` again. The expected failure is `a_part_that_was_fetched_of_a_beta_does_not_keep_the_live_game_out`.
