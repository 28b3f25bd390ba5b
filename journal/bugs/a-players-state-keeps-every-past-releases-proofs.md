# A game kept the proofs of every past release

Found as new. Severity S3. Mended.

**Found by.** An independent test of the core.

**How it showed.** With 300 polluters in each release, a game's state folder grew by 1 MB with each. At the brief's scale that is up to 50 MB.

**Cause.** Nothing deleted them.

**Fix.** An update keeps the proofs of the last two other releases that it ran. It deletes older ones, and keeps their lists of culprits, so that a rollback lets nobody back in.

**Test.** `only_the_last_releases_keep_their_proofs`.

**Cost.** After a rollback of over two releases, a player fetches the proofs again. Each list of culprits stays, at 32 bytes a culprit.
