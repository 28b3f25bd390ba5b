# One release's damaged statement stopped the next release

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes to the operator's tools.

**How it showed.** `release --keys 1` compressed everything, and then exited with 3, because an amendment of release 1 was cut short.

**Cause.** The [check for a withdrawal](releasing-again-gave-the-withdrawn-release.md) failed for any statement beside the keys that it could not read.

**Fix.** It passes over such a file if the manifest beside it is another patch's. `publish` does the same.

**Test.** None is left: [a salt](releasing-again-gave-the-withdrawn-release.md) has since replaced the check, and `release` reads no statement.

**Cost.** None.

**Independent check.** An independent tester made a new release beside a cut statement, and saw the withdrawn release itself still refused, beside a
whole withdrawal and a cut one.
