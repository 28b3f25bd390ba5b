# A proof that came late was fetched by every player, from the same busy origin

Found as new. Severity S2. Mended.

**Found by.** A developer, while running stress seed 3005030 again after two fixes had been merged.

**How it showed.** None of 29 players had finished by the deadline of 185 s, and expulsion took up to 19 intervals. The origin has 1.8 Mbit/s, and six attackers keep returning under new keys.

**Cause.** A player that had waited `T/6` for a proof asked all its neighbours. Each that lacked it then wanted it too, and asked the origin. In the first 30 s, nine in ten of the players' requests to the origin were such errands, and
proofs took a quarter of its line. So more proofs were late. Tag pages share their lane, and came four keys late.

**Fix.** While an origin has been asked for a proof and has not answered, the search waits for up to `T`. A refusal starts it as before. Half of the answers that may go on the control lane are kept for the first copy of
each proof, so that players can have the rest from each other.

**Test.** `a_proof_that_a_busy_origin_owes_is_not_asked_of_everyone_for_an_interval` and `further_copies_of_one_proof_leave_the_control_lane_to_the_first_copies_of_others` in `crates/protocol/tests/rules/slow_lines.rs`.
[The seed's runs](returning-attackers-crowd-out-blocks.md) are with those of its like.

**Cost.** Beside an origin that has just hung, a search starts after `T` and not after `T/4` at most, which leaves it one of its two intervals.

**Independent check.** A second developer read both halves of the fix and undid each alone, and its test then failed. Reading found nothing beyond the cost above. The seed was not run again.
