# `publish` could write its keys inside the patch

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** `--out new/../game/keys`, where `new` did not exist, left the secrets in the folder that goes to a mirror.

**Cause.** Only the nearest ancestor that existed was resolved.

**Fix.** The path is resolved step by step.

**Test.** `keys_do_not_get_into_the_patch_by_way_of_a_folder_that_does_not_exist` in `crates/cli/tests/commands/secrets.rs`, which fails without the
fix.

**Cost.** None.

**Independent check.** An independent tester tried nine paths with links and missing folders. Only one got keys into the patch: it led through a link
whose own target passes through the missing folder.
What that tester found was mended afterwards.
