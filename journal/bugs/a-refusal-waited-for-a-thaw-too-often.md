# A refusal waited for an origin that might have thawed, beyond the time allowed

Found as new. Severity S3. Mended.

**Found by.** A developer, in a sweep of 3,000 stress launches.

**How it showed.** In seed 77000018 a clock that was 18 s ahead was refused 0.19 s after a right origin's prompt stamp, and too late for 5e. In 77002227 one that had been stepped by 3 s was refused 0.78 s after its stamp.

**Cause.** After a slow or doubted stamp, a peer [waits for `3T/8`](a-newcomer-is-refused-for-a-moment.md) before it refuses itself for being ahead. In the first launch every stamp of a second origin, which doubted itself, began that wait again.
In the second the wait had no purpose: the peer knew the origin's earlier time, and so would have seen a freeze.

**Fix.** Only a peer that no origin has agreed with waits, and only within `T` of its first stamp.

**Test.** `an_origin_that_keeps_doubting_does_not_put_off_anothers_refusal_beyond_an_interval` and `a_slow_stamp_refuses_at_once_a_clock_that_has_itself_jumped_ahead` in `crates/protocol/tests/rules/whose_clock.rs`. Both failed without the fix, and both seeds now keep 5e.

**Cost.** A newcomer that has had only doubted stamps for an interval no longer waits if an origin then thaws.
