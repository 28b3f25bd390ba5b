# `/health` said nothing of a release under `--also` that had ended

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The release's file was edited and it ended. The process stayed, and the one `/health` that a supervisor asks had no warning.

**Cause.** Each release had its own endpoint, which ended with it.

**Fix.** The first release's `/health` warns with `release_ended`. The exit code still tells of the error, which docs/operations.md now says.

**Test.** `the_first_releases_health_warns_when_another_has_ended` in `crates/cli/tests/commands/several_releases.rs`, which fails without the fix.

**Cost.** None.

**Independent check.** An independent tester saw the warning. It was missing when the first release was itself withdrawn (3 of 3).
What that tester found was mended afterwards.
