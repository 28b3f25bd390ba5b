# No command said to tell a mirror that had been removed

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** After `amend --remove-mirror` and `withdraw`, and every upload that they printed, a player with the manifest as published and no way to an origin installed
the release from the old mirror, and exited with 0.

**Cause.** The commands named only the mirrors in the latest list.

**Fix.** They also name those in the manifest, and those in the list that they replace, which leads a player on to the next list.

**Test.** `a_mirror_that_was_removed_is_named_for_each_upload` in `crates/cli/tests/commands/uploads.rs`.

**Cost.** An upload or two more.

**Independent check.** The first tester's script passes. A second tester replaced the mirror twice, and an update that knew only the second mirror
read the next list there, did not follow it, and installed the withdrawn release (3 of 3).
