# `repair` in a new store undoes later changes of keys

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store.

**How it showed.** A backup was restored to another folder, and repaired before the origins were back. The second `repair` lost an added origin, and brought back a revoked admission key.

**Cause.** The new address counted as a change of all the keys, and the later side won whole.

**Fix.** The ledger notes which change set the roster, the admission key and the store's addresses, and folds each by itself. Two rosters that both changed are united, and a revoked key never wins.

**Test.** `a_repair_at_a_new_address_undoes_no_change_of_keys`, and the model's `a_restore_to_a_new_address`.

**Cost.** 51 bytes in the ledger.
