# An origin's key cannot be revoked

Found as B81. Severity S1. No fix is possible.

**Family.** Withdrawals and stolen keys.

**Found by.** An independent review of the manual's caveats.

**Promises.** 3a, 8a.

**How it showed.** A thief of `origin-N.key` can have bad blocks accepted and honest peers expelled, and can confirm a withdrawn release to players who reach only it.

**Cause.** A manifest names its origins' keys and its admission key for good, so that anyone can check a proof with the manifest alone.

**Fix.** [`revoke`](../../docs/guide/keys.md) stops the key in the ledger, withdraws every release that names it, and signs the live ones again with a new key. `release --new-origin-key N` still replaces a key for later releases alone.

**Test.** `a_sealed_release_goes_on_under_a_new_origins_key_and_admission_key` and `a_game_with_no_store_replaces_its_origins_key_and_releases_on`.

**Cost.** Earlier releases stay withdrawn, so there is nothing to roll back to until the next push.

**Still open.** After `revoke`, a player who has only an old manifest, and reaches only the thief of an origin's key, is still deceived. By a channel, that ends when the channel expires. The expected failure is `an_origins_key_that_has_been_replaced_confirms_no_earlier_release`.

**Why it stays.** For a player who reaches only the thief no fix is possible: the thief can send it the very bytes that the true origin would have sent before the theft.
