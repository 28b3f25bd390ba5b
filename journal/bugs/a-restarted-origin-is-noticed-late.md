# A restarted origin is noticed only after one and a half intervals

Found as new. Severity S2. Open.

**Family.** Late expulsions after an outage.

**Found by.** The independent test of late and unfinished launches.

**Promises.** 4a, 4c.

**How it showed.** The only origin, 600 ms from its players, was killed just after a key, and came back at once with an empty state folder. A polluter was then expelled after 2.1 to 2.3 intervals, in 8 of 12 real launches, and after 0.4 with no restart.
With a round trip of 300 ms it took 1.74. An origin that keeps its state calls its players back, and the worst of 22 such runs was 1.37.

**Cause.** A dead link to an origin stands for 3T/2, and audits begin after 9T/8. The new link brings no challenge, and so no tripwire of the new chain. Nothing counts the tripwires, though they stop at once. About six round trips come on top.

**Fix.** None yet. [An attempt](../three-rules-that-were-not-kept.md) took two missed tripwires for a dead origin. It gave 0.94 to 1.45 intervals in six real launches, but was not tested enough to keep.

**Test.** The expected failures below each show one cause in a single node. Neither times an expulsion.

**Cost.** None.

**Still open.** If the only origin is far away and restarts with an empty state folder just after a key, a polluter can stay in for about 2.3 key intervals.
The expected failures are `an_origin_whose_tripwires_stop_is_dialled_again_within_the_interval` and `a_new_link_to_an_origin_brings_it_a_seal_at_once`, in `crates/protocol/tests/rules/silenced_origins.rs`.
