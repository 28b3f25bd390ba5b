# A name that changed only its spelling was deleted, on disks that fold names

Found as F6. Severity S1. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** A decomposed accent that became a composed one gave exit 0 and no file. On exFAT, `Data/` to `data/` deleted the folder. A respelled file
that also changed was set aside as a mod.

**Cause.** The survey found one file under both spellings, and only lower-casing and inode numbers kept the old one from being deleted.

**Fix.** The survey folds names as the listing does, and takes two that fold alike for one unless their folder lists both. The file is then found once, and
judged by every version's spelling. Before the record says ready, every listed path is looked at once more.

**Test.** `a_name_that_changes_only_its_case_is_one_name` in `crates/cli/tests/commands/updates_on_windows.rs`, and
`a_file_that_stays_is_looked_at_once_more_before_the_game_is_called_ready` in `crates/update/src/install/tests/meddling.rs`.

**Cost.** None. On such a disk, what is not replaced keeps its old spelling.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault.
