# The folder that `release` wrote goes on saying yes

Found as B62. Severity S1. Mended.

**Found by.** An independent review of the known bugs, which reproduced it on real processes.

**How it showed.** `withdraw` was given copies of the manifest and the key, and ended with 0. With the origin out of reach, an update from the first folder installed the release.

**Cause.** A current statement was a yes at the path that it had been written to, on the guess that `withdraw` would write there too.

**Fix.** No file on a disk says yes, and no channel on one.

**Test.** `neither_the_folder_that_release_wrote_nor_an_upload_of_it_says_yes`, `no_file_on_a_disk_says_yes`.

**Cost.** A studio's own trial needs an origin, or `--unconfirmed`.
