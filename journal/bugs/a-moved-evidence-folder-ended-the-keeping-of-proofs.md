# Once its folder of proofs was moved away, a running peer kept no more

Found as new. Severity S3. Mended.

**Found by.** An independent tester, who tried to break the fixes to evidence.

**How it showed.** After `mv evidence archive` at a running origin, the next culprit got no file and no `expelled`, and was let in again after a
restart.

**Cause.** Only the start made that folder, so every later write failed.

**Fix.** A write that fails makes the folder, and tries again.

**Test.** `an_origin_whose_folder_of_proofs_is_moved_away_keeps_the_next_one` in `crates/cli/tests/commands/kept_proofs.rs`.

**Cost.** None.

**Independent check.** At a real origin the folder was moved, deleted, emptied, and replaced by a new one: each time both the earlier and the next culprit's proofs were served, and the next culprit stayed out after a restart (4 runs of 4). A symbolic link in its place is refused, with a warning while the origin runs and an error at its next start.
