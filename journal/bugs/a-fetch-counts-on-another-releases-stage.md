# A fetch counted on staged files that a later run could delete

Found as new. Severity S3. Mended.

**Found by.** The model of a live game, in 1 of 5,000 stories.

**How it showed.** An install was killed, and the next release was fetched with `--fetch-only`. On a disk that was only just large enough, the update then downloaded again.

**Cause.** The fetch left out what another release's staged files held. The update had no room to keep those beside its own.

**Fix.** A fetch counts on another release's objects, and deletes its stage. Only if a short disk has deleted those objects does it use the stage, which is then [kept for it](a-check-deletes-a-drained-download.md).

**Test.** Seed 23121 of `stories_that_once_failed_hold`.

**Cost.** A release that has no `--base` may fetch again what an interrupted update to another had staged.
