# A huge crowd of culprits is expelled late on slow lines

Found as B99. Severity S2. Open.

**Family.** Late expulsions under load.

**Found by.** A developer, in `mass-conviction` with more tickets.

**Promises.** 4a, 4d.

**How it showed.** 245,000 culprits in 5 s took 2.28 key intervals to reach the slowest players, even by [short ids](../short-ids.md). In a small launch, 3,337 culprits take 6.8 intervals of 1 s at 0.3 Mbit/s.

**Cause.** Each culprit takes 32 bytes on every line. 250,000 are 8 MB, which take 17 s at 3.75 Mbit/s.

**Fix.** None yet, and [no shorter name will do](a-short-id-could-shut-out-an-honest-peer.md). Left to try: a peer that is behind the total in an origin's stamp trades with no player until it has caught up.

**Test.** The expected failure below, in `lab/sim/tests/full_lines.rs`.

**Cost.** None.

**Still open.** Expulsion is late if so many polluters are convicted at once that their keys fill a player's downlink for about a key interval. At 3.75 Mbit/s and an interval of 4 s, 48,000 were just in time.
The expected failure is `a_huge_crowd_of_culprits_is_shut_out_in_time_on_a_slow_line`.
