# `withdraw` tells no origin in some outages of the store

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store.

**How it showed.** With the store away, no origin was told if one had been moved or given a new key since `init`, after a handover to a key in another folder, or if the share had left an empty mount point.

**Cause.** Only `init` wrote the ledger's copy beside the key, and only some of the store's errors led to the origins.

**Fix.** Every change to a store updates that copy. A handover, a revocation and `repair` also begin one. Any failure to read the store leads to the origins. If one is missed, the command also looks for a later roster on the web.

**Test.** `an_empty_mount_point_keeps_no_withdrawal_from_the_origins`, `an_origin_that_has_moved_since_init_is_told_while_the_store_is_down`, `a_new_owners_key_finds_the_origins_while_the_store_is_down` and `a_bare_key_finds_the_origins_on_the_web`.

**Cost.** One more file is read and written for each change.
