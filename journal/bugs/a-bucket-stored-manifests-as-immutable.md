# A bucket told caches to keep manifests for a year

Found as new. Severity S3. Mended.

**Found by.** The independent test of a studio's record.

**How it showed.** The manual gives a manifest `no-cache`, and `push` stored it as immutable.

**Cause.** Everything that was not swapped got the header of an object.

**Fix.** Only files under `objects/` do.

**Test.** `caches_are_told_which_files_change`, in `crates/cli/tests/commands/named_buckets.rs`, which had demanded the wrong header.

**Cost.** A CDN asks the bucket again whether a manifest has changed.
