# Rot was weighed only after the download

Found as B114. Severity S3. Mended.

**Found by.** A review of the project's own caveats.

**How it showed.** An update of a game with a rotten pak fetched its delta, and only then ended with 8 for want of room to mend the pak.

**Cause.** The first plan was made from the record, and the game was hashed after the download.

**Fix.** The game is hashed first, unless the disk and `--max-disk` have room to make all of it afresh. `--quick` still trusts the record, as it is asked to.

**Test.** `a_repair_that_cannot_fit_is_refused_before_any_download`.

**Cost.** With less than the game's size free, the download waits for the hashing, and the game is read twice if the download takes longer than that.
