# A seeder's sweep of its list called itself

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers, by reading.

**How it showed.** On the rig, a listed seeder with no origin dialled its own entry.

**Cause.** The sweep did not leave that out.

**Fix.** It does.

**Test.** `a_seeder_that_goes_through_the_whole_list_leaves_itself_out`, which was seen to fail without the fix.

**Cost.** None.
