# After an interrupted repair, `get` deleted the player's saved games

Found as F1, K1, W9. Severity S1. Mended.

**Found by.** The independent reviews of saving, repair and updates; and of what the documents admitted; and of the Windows build.

**How it showed.** One rotten byte made `get` rename the game to `OUTPUT.partial`. If that run ended early, and then the next patch came, the state folder was
lost or the output was spelled differently, every unlisted file was deleted, with exit code 0.

**Cause.** Only the state folder said that the partial was not a stray download, and strays were deleted.

**Fix.** Nothing unlisted is deleted any more. `OUTPUT.repairing` is synced before the rename, and while it is there the player's files stay in place. In a
partial that nobody knows, they are moved to `OUTPUT.set-aside`. A listed file is overwritten without a copy only if the state folder says that we began the
partial as a download, and there is no mark.

**Test.** `saves_stay_in_place_through_an_interrupted_repair_the_next_patch_and_a_lost_state` and its neighbours in `crates/runtime/src/patch/tests/repairs.rs`,
the random histories of `model.rs` beside it, and `a_repair_that_is_resumed_under_another_spelling_keeps_the_saves` in `crates/cli/tests/commands/windows.rs`.

**Cost.** A new event, `set_aside`, and a folder that only the user empties. A download whose state folder was lost sets its unfinished generations aside.
`file.json` has new kinds of record, so a download that an older program began counts as unknown.

**Independent check.** No unlisted file was lost. But the record of a download [vouched for any later partial](a-stale-record-vouched-for-another-file.md),
which is mended.
