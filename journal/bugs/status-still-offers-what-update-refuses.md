# `status` offered a half updated game what `update` refused

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** An update to a beta was killed in its commit. `status` named a download of the live game's hotfix, while `update` finished the beta and ended with 3.

**Cause.** `status` judged the step by both builds of the mix.

**Fix.** It judges by the release that an update would finish first.

**Test.** `status_judges_a_step_back_by_the_release_that_will_be_finished`.

**Cost.** `status` hashes such a game once more.
