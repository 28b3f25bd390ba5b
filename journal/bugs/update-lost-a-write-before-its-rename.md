# `update` lost a write that came between its check and its rename

Found as K4, W4. Severity S1. Mended.

**Found by.** The independent reviews of what the documents admitted; and of the Windows build.

**How it showed.** With the rename held back, an edit was nowhere on the disk after exit 0. On Windows no help was needed: the rename waited for a program to
finish saving, and then replaced what it had saved.

**Cause.** The file was judged where the player could still write to it.

**Fix.** The old file is moved to `set-aside/unjudged`, and hashed there once nobody has it open. Only then is it deleted, or moved to the stage for a rewrite.
Anything else is set aside and reported. The next run judges whatever a crash left there.

**Test.** `a_write_just_before_any_rename_or_deletion_is_kept` and `a_file_that_is_opened_during_the_commit_is_kept_for_what_may_yet_be_written` in
`crates/update/src/install/tests/meddling.rs`.

**Cost.** Each replaced file is read once more, while the game cannot be played. Its path is absent between two renames, as promise 1g allows.

**Independent check.** Under Wine, what an editor saved while the rename waited for it was kept. On Linux, 968 system calls on the game's paths were each failed
once, and the power was cut before 150 changes on a loop device. No byte was lost, and no exit of 0 was wrong.
