# An update took its yes, and left with the only proof

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** An `update` convicted a polluter while the origin was down for 20 s. The origin came back and said yes, and the update exited before its proof had crossed.

**Cause.** A peer counted as a witness for only one key interval after it saw the bad block.

**Fix.** It is one for as long as it holds a proof or a failed block whose signer no log lists, also after a restart. Its stay is still at most two intervals.

**Test.** `a_proof_that_no_log_lists_keeps_a_node_however_old_it_is_and_after_a_restart` in `crates/protocol/tests/rules/leaving.rs`.

**Cost.** With no origin in reach, every player that holds such a proof exits two intervals later. `saved` comes no later.
