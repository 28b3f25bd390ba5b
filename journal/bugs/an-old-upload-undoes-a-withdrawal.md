# An old upload undoes a withdrawal

Found as B59. Severity S1. Mended.

**Found by.** An independent review of the known bugs, which reproduced it on real processes.

**How it showed.** A job synced the mirror with a copy from before the withdrawal. A player that reached no origin installed the release.

**Cause.** A mirror's current statement was a yes, and nothing in it shows its age.

**Fix.** By default only an origin says yes. See [Who says yes](../who-says-yes.md).

**Test.** `neither_the_folder_that_release_wrote_nor_an_upload_of_it_says_yes`, `a_mirror_says_no_yes_unless_the_studio_has_chosen_that`.

**Cost.** While a player reaches no origin, it keeps its download and waits, unless the studio has released with `--web-confirms`.
