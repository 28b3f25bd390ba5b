# No command said to tell a mirror that had been removed

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** After `amend --remove-mirror` and `withdraw`, and every upload that they printed, a player with the manifest as published and no way to an origin installed
the release from the old mirror, and exited with 0.

**Cause.** The commands named only the mirrors in the latest list.

**Fix.** They also name those in the manifest, and those in the list that they replace, which leads a player on to the next list. An empty list leads nowhere, so
`amend` also notes every mirror beside the key, in `PATCH.servers-so-far`, and both commands name those too.

**Test.** `a_mirror_that_was_removed_is_named_for_each_upload` in `crates/cli/tests/commands/uploads.rs`. It was run without the note, and failed.

**Cost.** An upload or two more.

**Independent check.** The first tester's script passes. A second tester replaced the mirror twice, and an update that knew only the second mirror
read the next list there, did not follow it, and installed the withdrawn release (3 of 3).
A third found that `withdraw` named no upload once an amendment had added the only mirror and another had removed it, and an update that knew that mirror
installed the release (3 of 3). The note was added for that.
The first script passes, and the commands work with the key in a read-only folder or a pipe. A note that belongs to another user is replaced by the
next `amend`, with one warning, and `withdraw` then omits the mirror (2 of 2).
[That has since been mended](an-unreadable-note-of-servers-was-replaced.md).

**The last fix.** Such a mirror is still not named, but it no longer says yes. A 404 is none, and the file that `amend` had put there says that the mirror is removed. [The design](../only-a-yes.md) has the reasons. The test is `a_mirror_that_was_removed_with_another_copy_of_the_key_says_no_yes` in `crates/cli/tests/commands/only_a_yes.rs`.
