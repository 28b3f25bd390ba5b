# `promote --copy` from a restored site drops an origin's move

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** Staging was restored from before an `amend`, and production was filled from it. Players of both dialled the old address, and no command said anything.

**Cause.** The copy got only the statements beside its source, though `promote` had read those in `--out` too.

**Fix.** It gets them all. `renew`, which writes no statement, warns if the site lacks a change of origins that it finds beside its key.

**Test.** `a_copy_from_a_restored_site_gets_the_move_that_its_source_has_lost`, which failed before.
