# A full downlink fetched each proof many times

Found as new. Severity S2. Mended.

**Found by.** A developer, in a trace of stress launch 44011744.

**How it showed.** A newcomer with 0.66 Mbit/s needed about twenty proofs while the origin was away, and had the last after 2.19 key intervals. One of the others came eight times.

**Cause.** A proof that was late was asked of twice as many neighbours. But it was late because it waited on the newcomer's own downlink, and each copy made the rest later.

**Fix.** While the downlink is full, and neighbours that are delivering owe several proofs, nobody else is asked for `3T/4`. In the first 32 s of that launch, one salt of 16 is late where four were. [That one is not traced](some-late-launches-are-untraced.md).

**Test.** `proofs_that_queue_on_a_full_downlink_are_not_soon_asked_of_others` in `crates/protocol/tests/rules/slow_lines.rs`.

**Cost.** Beside a full downlink, a colluder that has delivered a proof can hold another back for `3T/4`, and not `T/4`.
