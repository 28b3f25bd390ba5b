# A seeder without the live release is healthy

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A seeder whose disk was full, or whose ticket did not fit, answered 200, and no alert fired.

**Cause.** `/health` fell back on any release that ran, and no metric carried its warnings.

**Fix.** Health covers all the releases, and fails with `live_release_ended`. `health_troubles` exports every name, and `SeederProblem` fires on it.

**Test.** `a_seeder_that_cannot_serve_the_live_release_fails_its_check`.

**Cost.** A supervisor may restart such a server, though it serves other releases. A manifest that the web does not give stays a warning.
