# `release` takes over a key that has rotted

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**Promises.** Z21.

**How it showed.** One digit of `admission.key` in `--keys` had changed. `release` ended with 0, and the account service could issue no ticket for the new release.

**Cause.** A key's file has no checksum, and is not compared with the manifest beside it.

**Fix.** Each key is compared with the manifest in its folder. If that has none, it is compared with the launches in the folders beside it that share its admission key or its first origin's. A key that differs gives exit 4.

The studio's keys are now written in [format 3](../../docs/spec/formats.md), which has a check, so every command refuses one whose digits have changed.

**Test.** `a_key_that_the_manifest_beside_it_contradicts_signs_nothing` and `a_rotten_key_signs_nothing_though_no_manifest_lies_near`.

**Cost.** A key can no longer be changed by writing over its file in an earlier `--out`. Earlier programs cannot read the new files.

**What the first fix left.** A key that an earlier patchswarm or `identity` wrote has no check, and any 64 digits are some key. If no earlier release lies in or beside `--keys`, `release` cannot notice that such a key has changed. Keep the copies in the next release's `--out` in its place.
The expected failure is `nor_does_one_that_an_earlier_program_has_written`.

**Why it stays.** No check is possible: the folder is, byte for byte, one that a studio would make in order to change that key.

**With the ledger.** A key with no check is used only if a manifest or a ledger names it, or the spare that `identity` writes. The error gives the check to add by hand, for a studio that knows its public key. The test is `a_key_with_no_check_is_used_only_if_a_ledger_names_it_or_the_studio_adds_the_check`.
