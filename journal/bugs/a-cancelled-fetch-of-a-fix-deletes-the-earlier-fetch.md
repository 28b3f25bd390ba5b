# A cancelled fetch of a fix deleted the earlier fetch

Found as new. Severity S3. Mended.

**Found by.** A lead of an independent test of installs.

**How it showed.** Release 2 was fetched. A fetch of its fix by the same channel was cancelled, and the next one began from nothing.

**Cause.** A fetch took over its predecessor's objects when it began, and a cancel deletes all that it has.

**Fix.** A finished fetch stays reserved until the one that replaces it is done, or finds the disk short, or both would pass `--max-disk`.

**Test.** `a_cancelled_fetch_of_a_fix_keeps_the_earlier_fetch`, which was an expected failure, and `an_earlier_fetch_makes_way_at_once_if_both_would_pass_the_limit`.

**Cost.** Both downloads take disk until the second is done.
