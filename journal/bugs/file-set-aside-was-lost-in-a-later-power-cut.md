# A file that a killed `update` had just set aside could be lost in a power cut during the next

Found as new. Severity S1. Mended.

**Found by.** A developer, with the model test.

**How it showed.** In the model test, on 3 of 5,000 fresh seeds. Its disk keeps only the names that were synced, folder by folder, which is harsher than a journal.

**Cause.** The run died between the rename and the sync of the shelf. The next run synced the game's folder, which made only the old name's removal last.

**Fix.** Every run first syncs the folders in `set-aside`.

**Test.** `a_file_that_a_killed_run_set_aside_outlasts_a_power_cut_in_the_next` in `crates/update/src/install/tests/model/mod.rs`.

**Cost.** A sync for each of those folders.
