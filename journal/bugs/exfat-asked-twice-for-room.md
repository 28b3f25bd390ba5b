# On exFAT an update asked twice for room

Found as new. Severity S3. Mended.

**Found by.** An independent tester, while attacking the fix of [large clusters](large-clusters-and-few-inodes-stopped-a-commit.md).

**How it showed.** An update asked for 35 MiB, and with those free was refused for want of inodes.

**Cause.** Through FUSE, exFAT gives its free clusters as its free inodes. An update wants 32 to spare, which were 4 MiB there, and the first message left them out.

**Fix.** The room that is asked for includes 32 of the disk's blocks.

**Test.** `the_room_that_is_asked_for_is_enough_where_inodes_are_clusters` in `crates/update/src/install/tests/odd_disks.rs`. It was run without the fix, and failed.

**Cost.** On other disks the message asks for 128 KiB too much.

**Independent check.** None yet.
An independent tester reran the case on exFAT, and the room that was asked for was enough in 2 of 2.
