# The lab's attackers refused a release

Found as new. Severity S3. Mended.

**Found by.** An independent check of the tests.

**How it showed.** `scripts/test-history` said that everything held, in a history with no bad block.

**Cause.** An attacker runs the same player as `get`, which had just begun to refuse releases. Each one ended at its start, and the recorder did not notice.

**Fix.** The lab's attackers are exempt from that refusal.

**Test.** `scripts/test-history`, which now fails if an attacker cannot start.

**Cost.** None.
