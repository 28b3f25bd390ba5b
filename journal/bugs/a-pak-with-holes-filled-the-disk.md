# A rewrite in place of a pak with holes filled the disk

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The plan asked for 1 MiB. The rewrite took all 30 MiB that were free, and exited with 8 while the pak was absent.

**Cause.** Only growth in length was counted.

**Fix.** What is written counts too, up to the size of the holes and of the blocks that Linux says are shared with another file or a snapshot.

**Test.** `writing_into_a_paks_holes_needs_room` and `writing_to_blocks_that_a_backup_shares_needs_room` in `crates/update/src/install/tests/odd_disks.rs`. The second
tests the accounting, with a stand-in for the file system's answer.

**Cost.** A compressed file looks as if it had holes, so more room may be asked for than is needed. Shared blocks are not counted where the system does not
report them (ZFS, Windows), or if they become shared after the plan; neither was tried.

**Independent check.** An independent tester reran the first case, which is now refused before any change. But on XFS, with a backup made by `cp -a` that shares the
pak's blocks, the rewrite still filled the disk and exited with 8 while the pak was absent (3 of 3).
Shared blocks have been counted since, and that case, run again by the developer, is refused before any change.
A second tester confirmed that, and tried such a backup with eight amounts of free space: six updates were refused with the old game whole, and two ended whole.
