# Answers to audits waited behind the tag pages that they stand in for

Found as B94. Severity S2. Partly mended.

**Family.** Late expulsions on slow lines.

**Found by.** A developer, in the trace of stress launch 61000302.

**Promises.** 4a.

**How it showed.** Beside a lone origin with 1.2 Mbit/s, an expulsion took 2.98 key intervals.

**Cause.** Pages filled half of the origin's line, so witnesses audited their blocks. An answer that disagreed went in the same lane as those pages.

**Fix.** Every `Review` goes on the control lane. The slowest expulsion now takes 2.0 to 2.3 intervals under six salts. Auditing sooner, once a page is late, did not help.

**Test.** `no_review_waits_in_the_lane_of_the_tag_pages` in `crates/protocol/tests/rules/audits.rs`.

**Cost.** Those answers go ahead of pages, within their third of a holder's uplink.

**Still open.** If the only origin has about 1 Mbit/s for twenty players, and the key interval is about a second, its tag pages come late. Some polluters are then expelled after up to 2.3 key intervals.
The expected failure is `a_slow_lone_origin_has_returning_attackers_expelled_in_time` in `lab/sim/tests/full_lines.rs`.
