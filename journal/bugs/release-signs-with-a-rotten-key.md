# `release` takes over a key that has rotted

Found as new. Severity S1. Open.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** One digit of `admission.key` in `--keys` had changed. `release` ended with 0, and the account service could issue no ticket for the new release.

**Cause.** A key's file has no checksum, and is not compared with the manifest beside it.

**Still open.** `release --keys` does not notice a key file whose digits have changed. Restore the key from a backup, and release again.
The expected failure is `a_key_that_the_manifest_beside_it_contradicts_signs_nothing`.
