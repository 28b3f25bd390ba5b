# Players that are short of processor time collect proofs at full speed

Found as new. Severity S2. Open.

**Found by.** [A run of 50,000 real players](../fifty-thousand.md#50000-peers-do-not-fit-on-2048-cores) on machines that were too few.

**How it showed.** Downloads fell to a seventh of their speed for three minutes. Expulsions took up to 7.7 key intervals, and proofs that were owed took up to 23.

**Cause.** Inferred from sixteen peers' records. A player collected the proofs that nobody waits for, one after another, while neither its downlink nor the giver's uplink was full (`justice/proofs/collecting.rs`).
Without processor time no line is ever full, so collecting took the little that there was.

**Fix.** None yet. Collecting only within the small share while timers are late was [tried](../rules-taken-out-again.md).

**Test.** That trial has one.

**Cost.** None.

**Still open.** When most players lacked processor time while a thousand polluters were convicted, downloads crawled for minutes, and expulsions were late.
