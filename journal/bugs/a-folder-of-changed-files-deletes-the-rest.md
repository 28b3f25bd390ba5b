# A folder of only the changed files deletes the rest of the game

Found as B64. Severity S1. Partly mended.

**Found by.** An independent test of the known bugs, on real processes.

**Promises.** U20, Z19.

**How it showed.** A hotfix changed the program and the largest pak, and the studio released a folder of those two. `update` deleted the other pak. Both ended with 0.

**Cause.** The guard went by shares of the game, and the changed files were most of it.

**Fix.** Such a folder has nothing unchanged. So `release` refuses a build that loses a file and has no unchanged one, or only trifles such as a licence. A file that has moved is not lost, and an unchanged link shows that a build is whole.

**Test.** `a_folder_of_only_the_changed_files_is_refused_though_it_is_most_of_the_game`.

**Cost.** A release that changes every file and drops one needs `--force`. A build that lacks a file and has others unchanged is an ordinary release, with a `drops` line.

No guard can go further without refusing every release that drops a file: the two are one command on the same bytes.

**Still open.** `release` takes a folder of only the changed files and one large unchanged one for a build that drops the rest, if the rest is under half of the game's data. Players then lose those files. Read its `drops` lines.
The expected failure is `a_folder_of_the_changed_files_and_a_large_unchanged_one_is_refused`.
