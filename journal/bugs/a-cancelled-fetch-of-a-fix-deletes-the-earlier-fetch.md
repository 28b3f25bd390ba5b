# A cancelled fetch of a fix deletes the earlier fetch

Found as new. Severity S3. Open.

**Found by.** A lead of an independent test of installs.

**Promises.** L5.

**How it showed.** Release 2 was fetched. A fetch of its fix by the same channel was cancelled, and the next one began from nothing.

**Cause.** A fetch takes over its predecessor's objects when it begins, and a cancel deletes all that it has.

**What to try.** Keep the earlier reservation until the new fetch is done, unless the disk is short.

**Still open.** Cancelling the fetch of a release also deletes what was fetched for the one before it in that channel. Stopping it does not. The expected failure is `a_cancelled_fetch_of_a_fix_keeps_the_earlier_fetch`.
