# The lab could not read a fleet's summaries

Found as new. Severity S3. Mended.

**Found by.** The lab's own tests.

**How it showed.** `patchswarm-lab check` refused each summary that `run --fleet` had left.

**Cause.** A scenario's `time_service` was left out when it was false. A summary holds its scenario in a format that names no fields, so the later ones were misread.

**Fix.** The field is always written.

**Test.** `a_share_resumes_and_the_summaries_merge`, which failed before.
