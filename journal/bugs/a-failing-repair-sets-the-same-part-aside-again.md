# A repair that kept failing set the same part aside at each try

Found as new. Severity S3. Mended.

**Found by.** An independent test of the core, by reading.

**How it showed.** In a test, each try made one more copy, which would fill a disk that is nearly full. A real server also warned every second of a read-only object that was too long.

**Cause.** Only copies of whole files were remembered. And an empty batch counted as the end of the trouble.

**Fix.** The last part that was copied is compared first. The warning comes once until the copy has matched.

**Test.** `the_same_part_is_set_aside_once`, which was seen to fail without the fix. The warning has no test.

**Cost.** None.
