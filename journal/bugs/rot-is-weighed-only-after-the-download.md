# Rot is weighed only after the download

Found as B114. Severity S3. Open.

**Found by.** A review of the project's own caveats.

**How it showed.** An update of a game with a rotten pak fetched its delta, and only then ended with 8 for want of room to mend the pak.

**Cause.** The first plan is made from the record, and the game is hashed after the download.

**Fix.** None yet. Hashing first would read every game twice.

**Test.** `a_repair_that_cannot_fit_is_refused_before_any_download`.

**Cost.** None.

**Still open.** The game is unchanged and the download is kept, but the room that was first announced does not do.
