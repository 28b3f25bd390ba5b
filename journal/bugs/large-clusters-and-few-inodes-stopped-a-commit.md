# Large clusters, or too few inodes, stopped a commit halfway

Found as new. Severity S2. Mended.

**Found by.** An independent tester, while attacking the fix of [four obstacles](four-obstacles-stopped-a-commit-halfway.md).

**How it showed.** On exFAT with 128 KiB clusters and 30 MiB free, the plan said 1.7 MB for 100 files in 301 new folders. The commit stopped halfway with 8, and the game
was not ready. The same happened on ext4 with 200 inodes free.

**Cause.** Every new file and folder was counted as 4 KiB, whatever the disk. Inodes were not counted at all.

**Fix.** Each counts as one of the disk's own blocks, and as an inode. ZFS and network disks name a block far larger than what they give a small file, so on Unix the block is
taken to be no more than what the updater's own folder takes. A disk that reports no inode in use is taken not to count them.

**Test.** `each_new_folder_needs_a_whole_cluster` and `each_new_folder_needs_an_inode` in `crates/update/src/install/tests/odd_disks.rs`. They were run without the fix, and
failed. The tester's cases, on real exFAT and ext4, are now refused before the game changes.

**Cost.** With large clusters a plan asks for more room, up to one cluster too much for each new file. An update wants 32 inodes to spare. The Windows half has not been run.

**Independent check.** An independent tester raised the free room step by step on ext4 and exFAT, with and without mods to set aside. Each update was
refused with the old game ready, or finished.
