# Parts changed the game before the disk was weighed

Found as new. Severity S3. Partly mended.

**Found by.** An independent test of installs.

**How it showed.** A change to a language that did not fit deleted the old one, and then ended with 8.

**Cause.** Each stage was weighed alone.

**Fix.** All chosen parts are weighed before the first stage, and a part is dropped only with the last.

**Test.** `parts_that_do_not_all_fit_change_nothing`.

**Cost.** On a disk with less than three times the game free, a game with no record is hashed once more.

**Still open.** With two releases fetched ahead and a disk at its very limit, an update can still install the first part and then lack room for the next. 3 of the model's 5,000 stories show it, and the cause is not traced.
