# A gap in a peer's copy of a log hides the later culprits from its neighbours

Found as new. Severity S2. Open.

**Found by.** An independent test of the core, by reading. It has been shown on a scripted node, and not on real processes.

**How it showed.** A player that had the second page of a log, and not the first, shut out that page's culprits. It told no neighbour of them within two key intervals.

**Cause.** `LogLengths` gives a log's length up to its first gap, and the proofs of listed culprits are not pushed.

**What to try.** Once a gap has lasted for half an interval, send the pages beyond it unasked, within the budget for spare copies. Peers already accept such a page.

**Still open.** If an origin lists more than 128 culprits and goes down before any peer has an earlier page of that list, the culprits on a later page stay known only to the peers that have it. The expected failure is `a_page_is_passed_on_though_the_one_before_it_never_came`.
