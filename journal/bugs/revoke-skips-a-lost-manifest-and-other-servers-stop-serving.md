# `revoke` skips a lost manifest, and other servers stop serving

Found as new. Severity S2. Mended.

**Found by.** The independent test of a whole studio's record.

**How it showed.** The store had lost an earlier release's manifest. `revoke` of one origin's key left that release listed. The other origin kept it on its port, and so refused the live release.

**Cause.** The command withdrew only the releases that it saw to name the key.

**Fix.** It also withdraws those whose manifests are lost, unless the key is a granted one, whose releases the ledger itself shows.

**Test.** `a_revocation_withdraws_a_release_whose_manifest_is_lost`.

**Cost.** None in practice, since all of a game's releases name its servers' keys.
