# A start with the clock ahead let a suspended culprit in for good

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers, on real processes.

**How it showed.** A player lacked a proof, and had just been asked for it. It ran for two seconds with its clock an hour ahead. With the clock right again, it served the culprit.

**Cause.** Across a restart only the wall clock tells how long a proof has been owed, and the lapse was written down.

**Fix.** A lapse that rests on the wall clock holds only while that clock says so. It is written down once one run alone has waited for the whole time. While the clock is ahead, nothing tells that from a long stop.

**Test.** `a_lapse_by_a_clock_that_was_ahead_ends_when_that_is_put_right` in `crates/protocol/tests/rules/culprit_log.rs` fails without it.

**Cost.** A clock that is put back after a restart can delay the lapse until 15.5 intervals after that start.
