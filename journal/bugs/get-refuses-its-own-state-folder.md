# `get` of a release refuses its own state folder

Found as new. Severity S3. Open.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** `get RELEASE --output data --state data/state` exited with 5 on a new folder.

**Cause.** The state folder that the run has just made counts as other files.

**Still open.** `get` of a release refuses an output that holds its own `--state`. It has no expected failure yet.
