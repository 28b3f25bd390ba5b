# A repair at full speed is called stalled

Found as new. Severity S3. Mended.

**Found by.** An independent test of the core.

**How it showed.** A player said `no_blocks` while it fetched a rotten generation again.

**Cause.** Only a new high counted as progress, and a peer that has had everything can reach none.

**Fix.** Damage resets those marks.

**Test.** `a_seeder_that_fetches_rotten_data_again_slowly_is_not_stalled`.

**Cost.** None.
