# Clocks that were known to have been frozen still counted as witnesses

Found as new. Severity S3. Mended.

**Found by.** A developer, in a sweep of 3,000 stress launches.

**How it showed.** In seed 77000742 two seeders were frozen for 3.9 s, refused themselves, and were admitted again. In 77001814 frozen seeders made a right origin doubt its clock, and that doubt came back later for a single wrong neighbour.

**Cause.** The seeders fitted the span of an origin that had been frozen too, and [bore each other out](a-wrong-clock-fits-a-doubted-origin.md), though the count of keys had shown each its own freeze.
The origin of the second launch had seen both clocks of a neighbour fall behind at a stroke, which no fault of its own looks like, and still counted the vote.

**Fix.** No seeder bears out a clock that is behind what the keys have shown. An origin gives a neighbour that it saw freeze no vote, until that clock is set.

**Test.** `seeders_do_not_bear_out_a_clock_that_the_keys_have_shown_to_be_frozen` in `crates/protocol/tests/rules/whose_clock.rs`, and `neighbours_that_were_seen_to_be_frozen_have_no_vote_until_their_clocks_are_set` in `crates/protocol/tests/rules/origin_clocks.rs`. Both failed without the fix, and both seeds now hold.

**Cost.** None.
