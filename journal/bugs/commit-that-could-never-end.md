# A folder on another disk, or a link on exFAT, left the game half updated on every run

Found as F13. Severity S2. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** Each run replaced some files and then exited with 1, and the game was neither version.

**Cause.** Only write access was checked before the commit, and on Windows not even that.

**Fix.** Before anything is fetched, each folder that will change must be writable and on the stage's mount, nothing that must go may be a mount point or
protected, and a trial link must succeed if the release needs one. Otherwise the run names the path and changes nothing.

**Test.** `a_folder_or_a_file_that_is_mounted_into_the_game_is_refused_before_anything_changes` in `crates/cli/tests/commands/update_faults.rs`, and
`a_release_with_a_link_is_refused_whole_where_none_can_be_made` in `crates/update/src/install/tests/odd_disks.rs`.

**Cost.** Such an install is refused with exit 5, and stays playable. It is not updated.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault.
