# `get` of a release refuses its own state folder

Found as new. Severity S3. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** `get RELEASE --output data --state data/state` exited with 5 on a new folder.

**Cause.** The state folder that the run has just made counts as other files.

**Fix.** The way to the run's own state folder does not count.

**Test.** `a_release_is_fetched_into_a_folder_that_holds_its_state`.

**Cost.** None.
