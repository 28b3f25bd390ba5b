# The game's own release is called a stranger's

Found as new. Severity S3. Open.

**Found by.** The random histories of a game's life: seed 30431, one of 2,000.

**Promises.** None.

**How it showed.** A granted key had been revoked, the store restored, and its live release withdrawn. The CDN gave the game's first ledger. A new player's `update` exited with 3, and said that the manifest was not signed by the pinned publisher. It installed nothing.

**Cause.** Not traced. Probably the player went on to the revoked key's release, and then to a ledger that does not keep it, as in [the mended case](a-fork-keeps-an-install-from-a-granted-keys-release.md).

**Test.** None shows it, since it depends on the timing.

**Still open.** After a revocation and a restore of the store, an `update` that rightly installs nothing can exit with 3 and blame the pin, where the release is withdrawn or its key revoked.
