# Players that are short of processor time collect proofs at full speed

Found as new. Severity S2. Partly mended.

**Found by.** [A run of 50,000 real players](../fifty-thousand.md#50000-peers-do-not-fit-on-2048-cores) on machines that were too few.

**How it showed.** Downloads fell to a seventh of their speed for three minutes. Expulsions took up to 7.7 key intervals, and proofs that were owed took up to 23.

**Cause.** Inferred from sixteen peers' records. A player collected the proofs that nobody waits for, one after another, while neither its downlink nor the giver's uplink was full (`justice/proofs/collecting.rs`).
Without processor time no line is ever full, so collecting took the little that there was.

**Fix.** For an interval after a timer has been 100 ms late, a player collects only within its small share. Its loop also no longer waits while it reads a proof for a neighbour.

**Test.** `culprits_without_end_take_little_of_a_starved_processor`.

**Cost.** Such a player takes as long to hold every proof as one whose line is full.

**Still open.** When most players lacked processor time while a thousand polluters were convicted, downloads crawled for minutes, and expulsions were late. The likely cause is mended, but no run of that size has confirmed it.
