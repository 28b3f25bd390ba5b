# All copies of an install fell on one side of a rollout

Found as new. Severity S3. Mended.

**Found by.** The independent test of installs.

**How it showed.** Of 24 copies of one install, a rollout to 50% took all or none.

**Cause.** The drawn seed lay in the profile, with that of a named cohort.

**Fix.** A drawn lot lies in the state folder, with a note of where it was drawn. A copy draws again, and a folder or a computer that is only renamed does not. A seed that 8d381e4a drew cannot be told from a named one, and stays.

**Test.** `a_copy_of_an_install_draws_its_own_lot_and_status_waits_for_that`.

**Cost.** One small file, and one sync in an install's life.
