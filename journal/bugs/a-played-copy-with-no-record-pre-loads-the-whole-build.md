# A played copy with no record pre-loads the whole build

Found as B112. Severity S3. Open.

**Found by.** A review of the project's own caveats.

**How it showed.** One save beside the old game turns a pre-load of a delta into one of everything.

**Cause.** A sealed release names each old build by one hash over all its paths and lengths.

**Fix.** None yet. It needs the old build's paths, which only the live release's manifest has.

**Test.** `a_played_copy_with_no_record_preloads_only_a_delta`.

**Cost.** None.

**Still open.** Update such a game to the live release first, which gives it a record.
