# Counters fall while an update runs

Found as new. Severity S3. Mended.

**Found by.** An independent check of swarms under faults.

**How it showed.** `received_bytes_total` fell between an update's parts, and at a server's every promotion.

**Cause.** Each new peer's totals replaced the last one's.

**Fix.** Counters are added up over all the peers that the process has run.

**Test.** `a_promotion_fails_no_health_check_and_lowers_no_counter` and `the_peers_of_one_release_are_counted_together`.

**Cost.** None.
