# A game keeps the proofs of every past release

Found as new. Severity S3. Partly mended.

**Family.** Nuisances.

**Found by.** An independent test of the core.

**Promises.** None.

**How it showed.** With 300 polluters in each release, a game's state folder grew by 1 MB with each.

**Cause.** Nothing deletes them.

**What was tried.** Deleting the proofs of all but the last three releases. An independent test then resumed a beta after three hotfixes, with no origin in reach, and its culprit was let in again: a list without proofs lapses. That breaks promise 4b, so the change was undone.

**Fix.** A game's releases now share their proofs, and each [lapses](../../docs/spec/games.md#expiry-and-amnesty) after 90 days and is deleted.

**Still open.** A state folder keeps the proofs of every plain patch that it has fetched, up to 50 MB for each heavily attacked one. The expected failure is `the_proofs_of_old_releases_do_not_pile_up`.
