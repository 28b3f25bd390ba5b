# The game's own release is called a stranger's

Found as new. Severity S3. Mended.

**Found by.** The random histories of a game's life: seed 30431, one of 2,000.

**Promises.** None.

**How it showed.** A granted key had been revoked, the store restored, and its live release withdrawn. The CDN gave the game's first ledger. A new player's `update` exited with 3, and said that the manifest was not signed by the pinned publisher. It installed nothing.

**Cause.** A granted key's release passes the pin only while the ledger keeps it. `revoke` drops the entry of a release that it has signed again, and a restored store could meanwhile promote the old id. After the fold the channel named a release that was withdrawn and not kept, and the pin was checked first. The seed's own run depends on the timing and was not replayed; this history, made by hand, gives the same answer.

**Fix.** One function checks every pin. If the pinned game's ledger has withdrawn the release, or has stopped its key, the error says that.

**Test.** `a_revoked_keys_release_that_a_restored_store_has_promoted_is_called_withdrawn`.

**Cost.** None.
