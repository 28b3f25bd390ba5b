# `withdraw` takes a granted key while the store is down

Found as K16. Severity S1. Mended.

**Found by.** The independent test of the known and suspected bugs.

**How it showed.** A build machine's key withdrew a game's only release for good.

**Cause.** The way round the store lacked the check of the key.

**Fix.** Both ways make the change in one function, which needs the owner's key.

**Test.** `a_granted_key_withdraws_nothing_while_the_store_is_down`.

**Cost.** None. A grant includes `rollback`, so its thief can still sign withdrawals with a program of its own.
