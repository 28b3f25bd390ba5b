# Players that are short of processor time collect proofs at full speed

Found as new. Severity S2. Open.

**Found by.** [A run of 50,000 real players](../fifty-thousand.md#50000-peers-do-not-fit-on-2048-cores) on machines that were too few.

**How it showed.** Downloads fell to a seventh of their speed for three minutes. Expulsions took up to 7.7 key intervals, and proofs that were owed took up to 23.

**Cause.** Inferred from sixteen peers' records. A player collects the proofs that nobody waits for, one after another, while neither its downlink nor the giver's uplink is full (`justice/proofs/collecting.rs`).
Without processor time no line is ever full, so collecting takes the little that there is.

**Fix.** None yet. To try: collect beyond the small share only once the download is done, or while the peer's loop is on time; and sync collected proofs in batches.

**Test.** None. It has shown only on 256 machines.

**Cost.** None.

**Still open.** If most players lack processor time while a thousand polluters are convicted, they seem to spend it on collecting proofs. Downloads then crawl for minutes, and expulsions and proofs are late by many key intervals.
