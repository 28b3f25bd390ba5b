# A read error let an origin delete a served release

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** With its channel unread and its manifest giving EIO, the beta's live release was deleted.

**Cause.** A manifest that could not be read counted as absent.

**Fix.** Only one that is absent or damaged does. Any other error ends the sweep before it has deleted anything.

**Test.** `a_release_whose_manifest_cannot_be_read_is_not_taken_for_dropped` in `crates/server/src/follow/store.rs`.

**Cost.** Old releases stay while that error lasts.
