# A folder of only the changed files deletes the rest of the game

Found as B64. Severity S1. Mended.

**Found by.** An independent test of the known bugs, on real processes.

**Promises.** U20, Z19.

**How it showed.** A hotfix changed the program and the largest pak, and the studio released a folder of those two. `update` deleted the other pak. Both ended with 0.

**Cause.** The guard went by shares of the game, and the changed files were most of it.

**Fix.** Such a folder and a build that drops the rest are one command on the same bytes, so the studio must say which it means. With `--keys` or `--base`, each dropped path needs `--drop GLOB`.

**What failed.** The first fix refused a build that lost a file and had only trifles unchanged. One large unchanged pak in the folder defeated it. That guess remains only for a release with nothing but `--from`, which has new keys, and whose old builds may be any folders.

**Test.** `a_folder_of_the_changed_files_and_a_large_unchanged_one_is_refused`, which failed without the fix, and `a_folder_of_only_the_changed_files_is_refused_though_it_is_most_of_the_game`.

**Cost.** A release that drops or renames a file needs one more option. Of about 1,060 tests of the commands, 35 had to be given it.
