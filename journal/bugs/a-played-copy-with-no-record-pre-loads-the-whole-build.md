# A played copy with no record pre-loads the whole build

Found as B112. Severity S3. Partly mended.

**Family.** Nuisances.

**Found by.** A review of the project's own caveats.

**Promises.** U2, P3.

**How it showed.** One save beside the old game turns a pre-load of a delta into one of everything.

**Cause.** A sealed release names each old build by one hash over all its paths and lengths.

**Fix.** The player hashes the folder as it was at each earlier time, by leaving out the youngest files, and begins at the longest pauses. One of those hashes is the old build's if the saves came after the game.

**Test.** `a_played_copy_with_no_record_preloads_only_a_delta`.

**Cost.** Up to ten million paths are hashed, only for a game with no record.

The rest needs the old build's paths in the outline. A base may never have been shown, so that would give away names of the sealed release, against promise P1.

**Still open.** A game with no record pre-loads the whole build if one of the player's files is older than one of the game's, or if a file of the game's has another length. So does one with thousands of the player's files, if no long pause came before the first. Update it to the live release first, which gives it a record.
The expected failure is `so_does_one_whose_saves_are_older_than_the_game`.
