# A gap in a peer's copy of a log hides the later culprits from its neighbours

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core, by reading. It has been shown on a scripted node, and not on real processes.

**How it showed.** A player that had the second page of a log, and not the first, shut out that page's culprits. It told no neighbour of them within two key intervals.

**Cause.** `LogLengths` gives a log's length up to its first gap, and the proofs of listed culprits are not pushed.

**Fix.** Once a gap has lasted for half an interval, a peer names the pages beyond it in `LogPages`, and its neighbours fetch those that they lack (`justice/logs/gaps.rs`). They no longer take such a page to show that its sender has the earlier ones.

**Test.** `a_page_is_passed_on_though_the_one_before_it_never_came` in `crates/protocol/tests/rules/culprit_log.rs`, which was an expected failure.

**Cost.** One new message.
