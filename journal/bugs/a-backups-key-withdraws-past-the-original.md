# A backup's key withdraws past the original folder

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** `withdraw` was given the key in a copy of `--out`. It exited with 0, and `status` still offered the release from the original and from a second site.

**Cause.** `statements/subject.rs` looks no further once the key's own folder holds the release.

**Fix.** One rule holds for all the folders that hold a release: each that is found is read and written, whichever has the key. `release` also notes in `--out` where it made that folder, so a backup that lies apart
leads to its original. It does so only if the command names the original's manifest or one of its sites, so a rehearsal in a copy of the whole tree stays within itself.
Any other copy of the key is [a machine that has only the key](withdraw-with-the-new-key-misses-copies.md).

**Test.** `a_backups_key_withdraws_from_the_original_and_from_its_sites`, which failed before, and `a_rehearsal_in_a_copy_of_the_whole_tree_leaves_the_original_alone`.

**Cost.** A copy of `--out` beside it is no place for a trial. A damaged statement there holds up `amend` and `unlock`, which name the file.
