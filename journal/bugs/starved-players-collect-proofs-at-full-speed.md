# Players that are short of processor time collect proofs at full speed

Found as B16, B87. Severity S2. Open.

**Found by.** [A run of 50,000 real players](../fifty-thousand.md#50000-peers-do-not-fit-on-2048-cores) on machines that were too few.

**How it showed.** Downloads fell to a seventh of their speed for three minutes. Expulsions took up to 7.7 key intervals, and proofs that were owed took up to 23.

**Cause.** Inferred from sixteen peers' records. A player collected the proofs that nobody waits for, one after another, while neither its downlink nor the giver's uplink was full (`justice/proofs/collecting.rs`).
Without processor time no line is ever full, so collecting took the little that there was.

**Fix.** None yet. Collecting only within the small share while timers are late was [tried](../rules-taken-out-again.md).

**Test.** The expected failure below, which passes with commit `5a8875e9`.

**Cost.** None.

**Still open.** When most players lacked processor time while a thousand polluters were convicted, a swarm of 50,000 collapsed: it cut 282,000 honest links, 53 players had saved after 348 s, and expulsions took up to 7.7 key intervals.
The expected failure is `culprits_without_end_take_little_of_a_starved_processor`.
