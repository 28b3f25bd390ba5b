# The dashboard did not count an origin that was added

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** `/api/launch` went on saying `"origins": 1` after `amend --add-origin`.

**Cause.** It read the manifest with which the process was started.

**Fix.** It follows the statements that the peer has kept, and those that come.

**Test.** `it_counts_an_origin_that_was_added_also_after_a_restart` in `crates/cli/tests/commands/dashboard.rs`.

**Cost.** None.

**Independent check.** An independent tester added an origin, and `/api/launch` counted 2, also after a kill and a restart.
