# `status` called a withdrawn game up to date

Found as new. Severity S1. Mended.

**Found by.** The independent test of a studio's history.

**How it showed.** `up_to_date` was true beside `withdrawn`, so a launcher that read only the first said nothing.

**Cause.** It compared only the release and the files. A test demanded that.

**Fix.** It is false for a withdrawn release, and the example launcher prints the reason.

**Test.** `a_cached_withdrawal_hides_no_fix`, and `status_behind_a_stale_cache_tells_of_the_live_release_and_of_a_withdrawal`, which now demands false.

**Cost.** None.
