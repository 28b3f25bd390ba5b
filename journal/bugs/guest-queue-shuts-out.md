# 1,100 tickets could keep an isolated peer from its only way in

Found as K12. Severity S2. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** Among 1,100 liars who said that they were isolated, an honest peer got no place in 300 intervals.

**Cause.** The queue for guests' places turned callers away at 1,024, and moved by one in an interval.

**Fix.** It holds 16,384, beyond which a lot decides who makes way. It moves by up to eight in an interval while it is long. Liars cannot be told from
the honest, so each ticket ahead still costs `T/8`.

**Test.** `an_isolated_peer_gets_a_place_among_eleven_hundred_liars` in `crates/protocol/tests/rules/scarce_things.rs`.

**Cost.** A full queue takes about 1 MB. While it is long, a guest stays for two intervals on average.

**Independent check.** The place that an honest guest had waited for could be [taken away at once](a-guest-was-pushed-out-at-once.md). That is mended too.
