# Idle liars could cut an honest player's share of a source to a thousandth of a liar's

Found as L8. Severity S3. Mended.

**Found by.** The independent review of liveness.

**How it showed.** Beside two idle liars and a greedy one, an honest taker got none of 1,000 blocks.

**Cause.** A wait far above the median earned ever less, and liars who were the majority set the median.

**Fix.** No stated wait takes a share below an eighth, which is the range that the policy gives.

**Test.** `idle_liars_cannot_take_an_honest_share_below_the_least` in `crates/protocol/tests/rules/serving.rs`. `an_absurd_wait_earns_the_least_share`
replaces a unit test that asked for less than an eighth.

**Cost.** A taker that states an absurd wait gets an eighth of the usual share, and not less.

**Independent check.** The new unit test is as strict as the old one: it asks for the exact share where that asked for an order.
