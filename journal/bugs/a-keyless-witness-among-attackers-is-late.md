# A witness with no key, among attackers, is late to find a bad block

Found as new. Severity S2. Open.

**Family.** Late expulsions on slow lines.

**Found by.** `random_launches_keep_every_promise`, once [the rule for spending on links](../spending-on-links.md) had redrawn its launches.

**Promises.** 4a.

**How it showed.** In launch 236, with a key every 0.6 s, six of eight peers expelled a forger late, after up to 2.2 intervals. The launch is late under 2 salts of 80 with that rule, and under 1 of 80 at 78354190.

**Cause.** Only partly traced. The one witness has no route to an origin, so it must audit, and most of its neighbours are attackers. It took 1.04 s to fail the block, where another forger's took 0.36.
We did not find which of the audits' budgets held it up.

**Fix.** None yet, and none was tried.

**Test.** The expected failure below. **This narrows the test that found it,** which had held for this seed by luck and now runs seed 400 in its place. Seed 236 must still keep every other promise.

**Cost.** None.

**Still open.** If the key interval is well under a second, a witness that has no key and mostly hostile neighbours can have a forger expelled after a little over two intervals.
The expected failure is `so_does_the_one_whose_witness_has_no_key` in `lab/sim/tests/launches.rs`.
