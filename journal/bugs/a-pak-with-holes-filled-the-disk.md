# A rewrite in place of a pak with holes filled the disk

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The plan asked for 1 MiB. The rewrite took all 30 MiB that were free, and exited with 8 while the pak was absent.

**Cause.** Only growth in length was counted.

**Fix.** What is written counts too, up to the size of the holes.

**Test.** `writing_into_a_paks_holes_needs_room` in `crates/update/src/install/tests/odd_disks.rs`.

**Cost.** A compressed file looks as if it had holes, so more room may be asked for than is needed. Blocks that a snapshot shares do not show in a size, and are not
counted; that was not tried.

**Independent check.** An independent tester reran the first case, which is now refused before any change. But on XFS, with a backup made by `cp -a` that shares the
pak's blocks, the rewrite still filled the disk and exited with 8 while the pak was absent (3 of 3).
