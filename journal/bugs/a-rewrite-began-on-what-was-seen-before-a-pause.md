# After a pause a rewrite in place began unchecked, and with its stage gone could never end

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes to files.

**How it showed.** An update was paused just before a rewrite in place. If the stage was deleted meanwhile, the pak left its path and every later run exited with 1. If
the download or a staged file was damaged, the rewrite began all the same, and then needed the network.

**Cause.** Only the commit asked whether there had been a pause since the survey. And a journal is finished before anything else is done, while only a plan made the
stage.

**Fix.** After a pause the update surveys and tries its steps again before it begins a rewrite. That does not count as one of its three plans. Finishing a journal makes
the stage if it is missing.

**Test.** `no_rewrite_begins_on_what_was_staged_or_fetched_before_a_pause` and `no_number_of_pauses_makes_a_rewrite_give_up` in
`crates/update/src/install/tests/pauses.rs`, and `a_rewrite_whose_stage_was_cleaned_away_ends_with_the_networks_help` in `leftovers.rs` beside it.

**Cost.** An update that rewrites in place, and was paused at any time after its first check began, reads the game and the download once more.

**Independent check.** An independent tester ran the four first cases again: the game reached the new version, or stayed whole at the old one. It also reached the new one
in 25 of 25 rewrites that were paused at random beforehand, killed or cancelled, and run again with the web server failing.
