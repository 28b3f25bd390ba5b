# A rerun deletes the whole build that it had turned to

Found as new. Severity S3. Open.

**Found by.** An independent test of the fixes to the transport.

**How it showed.** A fetch whose delta had rotted was stopped at 30 of 40 MB of the whole build. The rerun deleted them, waited for the delta, and fetched all 40.

**Cause.** The turn is kept only in memory, and objects outside the plan are deleted.

**What to try.** Note the turn on disk.

**Still open.** If a delta is lost everywhere, an update that is stopped while it takes the whole build instead fetches that anew. The expected failure is `a_rerun_keeps_to_the_whole_build_that_it_had_begun`.
