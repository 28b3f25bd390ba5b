# A push gives the retired key an origin again

Found as new. Severity S1. Mended.

**Found by.** The independent test of the upgrade from 7b128498.

**How it showed.** A game had gained an origin and been handed over, both before ledgers. After `init`, the old key's thief worked out that origin's key, and confirmed a pushed release that had been withdrawn.

**Cause.** Only `release` knew which keys were derived, and only a handover by today's program revoked them.

**Fix.** The ledger lists [the keys that may be derived](../what-an-import-believes.md). `push` refuses while a running origin's follows from a retired key, and names the `revoke` that replaces it.

**Test.** `no_push_names_an_origin_whose_key_follows_from_a_retired_one`.

**Cost.** Such a game cannot push until it has revoked the key and restarted that origin.
