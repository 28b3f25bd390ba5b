# With `--also`, a seeder of open releases could not replace a lost identity

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With both copies of its identity damaged it exited with 4. Without `--also` it became a new peer.

**Cause.** The identity was handed to the other releases before the first had restored it.

**Fix.** It is restored first, if the first release is open.

**Test.** `a_seeder_of_open_releases_that_has_lost_its_identity_becomes_a_new_peer` in `crates/cli/tests/commands/several_releases.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** The script that first showed it passes. Nothing else was run.
