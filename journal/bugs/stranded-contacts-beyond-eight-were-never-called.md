# A peer with eight stranded guests called no further contact

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the promises, on real processes.

**How it showed.** One peer reached the origin, and was given the addresses of thirty players that reached nobody and could not call it. Ten of them were never dialled, and did not finish.

**Cause.** A contact that no origin has named was called only while fewer than eight of the guests had been dialled. [The visits](colluders-hold-the-places-for-the-stranded.md) beyond those eight were only for
peers that a neighbour had named as stranded.

**Fix.** Such contacts take their turns at a visit too (`mesh/dialling.rs`).

**Test.** `nor_from_calling_a_contact_that_no_origin_has_named` in `crates/protocol/tests/rules/stranded_peers.rs`. It fails without the fix.

**Cost.** One dial to each such contact, which a peer with fewer guests made already. A visit lasts `4T`, so the last of many waits for minutes.

**Independent check.** An independent tester reran the case: all 30 players saved within 52 s, where 11 had never been linked. A swarm of 30 made no
more links than before.
