# `release` takes over a key that has rotted

Found as new. Severity S1. Partly mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** One digit of `admission.key` in `--keys` had changed. `release` ended with 0, and the account service could issue no ticket for the new release.

**Cause.** A key's file has no checksum, and is not compared with the manifest beside it.

**Fix.** Each key is compared with the manifest in its folder. If that has none, it is compared with the launches in the folders beside it that share its admission key or its first origin's. A key that differs gives exit 4.

**Test.** `a_key_that_the_manifest_beside_it_contradicts_signs_nothing`.

**Cost.** A key can no longer be changed by writing over its file in an earlier `--out`.

**Still open.** If `--keys` has the keys alone, and no earlier release lies beside that folder, `release` does not notice a key whose digits have changed. Give it the release's `public/release.manifest` too. A checksum would need a new format of key files.
The expected failure is `a_rotten_key_signs_nothing_though_no_manifest_lies_near`.
