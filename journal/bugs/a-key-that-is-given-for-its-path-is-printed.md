# A key that is given for its path is printed

Found as new. Severity S1. Mended.

**Found by.** The independent test of a studio's month by the manual, on real processes.

**How it showed.** A job put the key itself into `PATCHSWARM_PUBLISHER_KEY`. The error and the help printed it.

**Cause.** Errors quote paths, and the help quoted variables.

**Fix.** A secret in any argument is refused without being repeated, and the help shows no variable's value.

**Test.** `a_secret_that_is_given_for_its_path_is_never_printed`.

**Cost.** The help no longer shows what a variable is set to.
