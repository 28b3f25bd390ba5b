# The next release gives an added origin another key

Found as new. Severity S3. Open.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** `amend` added an origin. The next release named it, with a beta in `--keys`, and that origin could not serve it.

**Cause.** `amend` writes the key beside the publisher's, and `release` looks only in `--keys`.

**Still open.** If the key of an origin that `amend` added is not in `--keys`, the next release draws another. Copy its `origin-N.key` there first.
The expected failure is `an_origin_that_was_added_keeps_its_key_after_a_beta`.
