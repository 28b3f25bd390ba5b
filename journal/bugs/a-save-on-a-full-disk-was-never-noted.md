# After a save on a full disk, later rot needed `--repair`

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, a player saved while its disk was full, and lingered with room again. After rot, the same command exited
with 5. Nothing was lost.

**Cause.** Since a full disk no longer ends a peer, the record that the output is this patch could fail to be written, and was never tried again.

**Fix.** It is tried again every five seconds, and at the end. A later record replaces it.

**Test.** `rot_is_repaired_unasked_though_the_save_could_not_be_noted_at_first` in `crates/cli/tests/commands/damage.rs`.

**Cost.** None.

**Independent check.** With room made later, rot was repaired and an edit was kept. If the disk is still full at the exit, nothing can be noted, and later
rot needs `--repair`, as it does without a state folder.
