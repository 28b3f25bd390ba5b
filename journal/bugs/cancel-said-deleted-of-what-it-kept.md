# `cancel` said that it had deleted a download that it kept, and kept one that it could delete

Found as new. Severity S3. Partly mended.

**Family.** Nuisances.

**Found by.** An independent tester of the promises, and one of the fixes to files.

**Promises.** L5.

**How it showed.** A download was copied to another disk, or lost its state folder. `cancel` rightly kept it, since it may hold a player's own files, but said that it was
deleted. So did `update` for a half updated game. And a folder's download was kept if the manifest had not come yet.

**Cause.** Nothing passed up whether anything stayed. Only the manifest told a folder's listed files from the player's.

**Fix.** The message says what is kept, and why. The exit code is still 9. A folder's download notes its paths in the state folder, as `paths.json`, and an early `cancel`
deletes just those. Where 1f and L5 conflict, as for a download that nothing proves to be ours, the player's data comes first.

**Test.** `a_cancel_that_keeps_the_download_says_so` and `a_cancel_before_the_manifest_has_come_deletes_only_what_is_known_to_be_a_download` in
`crates/cli/tests/commands/stopping.rs`, and `a_cancel_of_a_half_updated_game_says_that_the_download_is_kept` in `update_faults.rs` beside it.

**Cost.** In Rust such a cancel is now an error, `CancelledButKept` or `CancelledMidway`. One more file in the state folder.

**Independent check.** An independent tester ran the six first cases again, and eight early cancels of a folder, with a player's file, links, a swapped copy, a damaged
`paths.json` and a repair. Each message was true and nothing of the player's was deleted; 12 cancels of a half updated game said that the download is kept.

**Left to try.** A mark with the patch's id inside the partial, which a copy would take along, and which the save takes off.

**Still open.** `cancel` keeps a download that was copied or has lost its state folder, and says so. Unfinished blocks are random mixes that no hash vouches for, so without its record such a download cannot be told from a file of the player's.
The expected failure is `a_cancel_deletes_a_download_whose_state_folder_was_lost`.
