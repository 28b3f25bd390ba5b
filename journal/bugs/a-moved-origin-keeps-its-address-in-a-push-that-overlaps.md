# A moved origin keeps its old address in a push that overlaps

Found as new. Severity S3. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** A push went live while `amend --move-origin` was calling the origins. Both exited with 0, and players waited at the old address.

**Cause.** `amend` listed the releases once, and used that list for each attempt at its change.

**Fix.** It lists them from each draft. So does `rollback`.

**Test.** `an_origin_is_moved_for_a_release_that_goes_live_meanwhile`.

**Cost.** An attempt that loses its swap reads the manifests again.
