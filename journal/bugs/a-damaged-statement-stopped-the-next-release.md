# One release's damaged statement stopped the next release

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes to the operator's tools.

**How it showed.** `release --keys 1` compressed everything, and then exited with 3, because an amendment of release 1 was cut short.

**Cause.** The [check for a withdrawal](releasing-again-gave-the-withdrawn-release.md) failed for any statement beside the keys that it could not read.

**Fix.** It passes over such a file if the manifest beside it is another patch's. `publish` does the same.

**Test.** `a_damaged_statement_beside_the_keys_stops_only_the_release_that_it_may_withdraw` in `crates/cli/tests/commands/releasing_again.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** An independent tester made a new release beside a cut statement, and saw the withdrawn release itself still refused, beside a
whole withdrawal and a cut one.
