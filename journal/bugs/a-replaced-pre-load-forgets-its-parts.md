# A replaced pre-load forgot its parts

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to installs.

**How it showed.** The studio replaced a sealed release with an unrelated one. The next fetch, with no `--parts`, took every part.

**Cause.** The choice passed only to a release that built on the pre-load, and went with the pre-load's reservation.

**Fix.** A sealed release takes over the choice of the pre-load that it replaces.

**Test.** `a_sealed_release_takes_the_parts_of_the_preload_that_it_replaces`.

**Cost.** None.
