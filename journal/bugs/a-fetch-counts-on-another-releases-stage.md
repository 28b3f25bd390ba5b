# A fetch counts on staged files that a later run may delete

Found as new. Severity S3. Open.

**Found by.** The model of a live game, in 1 of 5,000 stories.

**How it showed.** An install was killed, and the next release was fetched with `--fetch-only`. On a disk that was only just large enough, the update then downloaded again.

**Cause.** A fetch leaves out what the stage holds, but only objects are reserved. A short disk, or an update to another release, clears the stage.

**Fix.** None yet. The reservation would have to cover those staged files.

**Test.** `a_fetch_after_a_killed_update_to_another_release_is_enough`.

**Cost.** None.

**Still open.** After an interrupted update, the update that follows `fetched` may need the network for more than a yes.
