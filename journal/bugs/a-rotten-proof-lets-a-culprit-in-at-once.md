# A rotten proof let its culprit in at once

Found as new. Severity S2. Mended.

**Found by.** An independent test of leads.

**How it showed.** A culprit called a player that lacked its proof, and the proof then came. Much later it rotted, and the player restarted. The culprit got the whole patch, though the origin's log still named it.

**Cause.** Nothing voided the memos of the first wait for the proof, so the restart found a suspension that had long lapsed.

**Fix.** Once the proof is synced, a new memo voids them. A start that finds the proof and no such memo writes it, which mends the lists of earlier programs too.

**Test.** `a_proof_that_rots_begins_a_whole_new_suspension` in `crates/protocol/tests/rules/leaving.rs`.

**Cost.** 45 bytes for each culprit that called before its proof came.
