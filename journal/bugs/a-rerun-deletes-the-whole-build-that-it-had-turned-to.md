# A rerun deletes the whole build that it had turned to

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to the transport.

**How it showed.** A fetch whose delta had rotted was stopped at 30 of 40 MB of the whole build. The rerun deleted them, waited for the delta, and fetched all 40.

**Cause.** The turn is kept only in memory, and objects outside the plan are deleted.

**Fix.** A rerun tries the delta again, which may be back, but keeps the objects of the whole build that it has.

**Test.** `a_rerun_keeps_what_it_has_of_the_whole_build`. It counts the bytes that are kept, in place of the expected failure, which asked only for another first plan.

**Cost.** A rerun waits for a lost delta once more.
