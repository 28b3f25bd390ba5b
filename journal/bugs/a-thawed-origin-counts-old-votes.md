# A thawed origin counted the votes of neighbours that had gone

Found as K5. Severity S3. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** In seeds 2202, 5101553 and 5104631 an origin that had been frozen began its doubt too late, or ended it too late once its clock
was put right. In the last two that was by under 0.1 s. No player was stranded.

**Cause.** To the origin a freeze takes no time, so the last votes of those that left meanwhile still look fresh. It dropped them after `5T/4` of
silence, and the promises allow `T` and a round trip.

**Fix.** At a new dissent, or a step of its own clock, the origin asks for new votes. One that stays silent
for `T/3` and its round trip no longer counts. A player had the same fault with its seeders' votes (seed 41000000), and now heeds only those that still speak.

**Test.** `a_thawed_origin_doubts_its_clock_within_an_interval_whoever_has_gone` and `a_doubt_ends_soon_after_a_repair_though_those_that_backed_the_old_time_have_gone`
in `crates/protocol/tests/rules/origin_clocks.rs`, and `a_seeder_that_has_fallen_silent_bears_nobody_out` in `whose_clock.rs` beside it. The three seeds hold, and so does 7503205.

When the known seeds were last run, after changes that reshuffled them, 5101553 broke 5f again: its origin's doubt ended 0.04 s late. It was cut off from every voter, and that case is [still open](a-repaired-origin-goes-on-doubting.md).

**Cost.** Up to three more `Status` messages each way in an interval on an origin's links, while clocks keep beginning to dissent. The protocol changed:
a `Status` from an origin with no `your_uptime_ms` is answered at once. No format did.

**Independent check.** A second developer undid the recount, its limit, and the rule for silent seeders, each alone, and tests failed each time. None failed when an origin that
asks for a vote lost its own, so `an_origin_that_asks_for_our_vote_does_not_withdraw_its_own` was added, which does.
