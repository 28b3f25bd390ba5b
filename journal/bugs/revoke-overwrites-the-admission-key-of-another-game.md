# `revoke` overwrites the admission key of another game

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store.

**How it showed.** A second `init` in one folder shared the first game's keys. A `revoke` in the first game then overwrote the only copy of the second's admission key.

**Cause.** `init` takes up the key files that it finds, so that a killed run can be repeated. `revoke` renamed the new key over the old.

**Fix.** `init` refuses a key that another game's ledger in that folder names. `revoke` first copies the old key to `revoked-ID.key`.

**Test.** `a_second_game_does_not_take_the_keys_of_the_first` and `a_revocation_keeps_the_key_that_it_replaces`.

**Cost.** A second game needs a folder of its own for its keys.
