# A filter's 404 says yes to a release of an earlier format

Found as B61. Severity S1. Mended.

**Found by.** An independent test of earlier leads, on real processes.

**How it showed.** A release of format 3 was withdrawn. A player reached no origin, got a 404 in the mirror's place, and installed it.

**Cause.** Those formats have no current statement, so a missing file stood for one.

**Fix.** No 404 says yes.

**Test.** `nor_are_they_for_a_release_that_has_no_current_statement`, in place of two tests that asked for the old rule.

**Cost.** Such a release needs an origin, or `--unconfirmed`.
