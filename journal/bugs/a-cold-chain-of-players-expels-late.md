# Evidence is late across a chain of players that has only just formed

Found as new. Severity S2. Open.

**Family.** Late expulsions on slow lines.

**Found by.** Sweeps of stress launches.

**Promises.** 4a.

**How it showed.** In 90001339 and 90004571, expulsions took 3.4 key intervals of under 0.6 s.

**Cause.** The clock starts when a newcomer completes a path to an origin. Its dial, its hello, its first stamp and its first tag page then each wait for the last, on lines of a few Mbit/s that crowds of callers fill.

**Fix.** None yet. [Sixteen changes](../bridges-and-shelves.md#trials) were tried on such launches, and none ended it. That page lists the other launches that are still late.

**Test.** The expected failure below.

**Cost.** None.

**Still open.** If the key interval is well under a second, and the only path to an origin leads through slow peers that have only just linked, an expulsion can take three or four intervals.
The expected failure is `evidence_crosses_a_path_that_has_only_just_formed_in_time` in `lab/sim/tests/full_lines.rs`.
