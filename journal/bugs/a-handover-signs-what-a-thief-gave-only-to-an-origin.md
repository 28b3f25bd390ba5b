# A handover signs what a thief gave only to an origin

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store.

**How it showed.** A thief of `keys/` had no access to the store, and handed the studio's origin a ledger with an origin and a release of its own. `list` showed nothing. The handover signed both with the new key, and a player who pinned that key installed the thief's build.

**Cause.** In a store, a handover came after the usual fold, which takes whatever an origin holds for a change that the store has lost. A revocation did the same.

**Fix.** A handover rests on the store and the copies beside the two keys. It follows what only origins hold, and believes none of it. A revocation refuses while an origin has a change of keys that no such copy has. See [the design](../stops-that-hold.md).

**Test.** `a_handover_signs_nothing_that_a_thief_has_given_only_to_an_origin` and `a_revocation_takes_no_change_of_keys_from_an_origin`.

**Cost.** A channel that the thief has changed names nothing until it is promoted again. After a restore, `revoke` may need a `repair` first.
