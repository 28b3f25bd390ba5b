# `get` and `update` said "saved" of a folder of many files that a FUSE disk had not synced

Found as new. Severity S1. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check put a FUSE file system that passes each call on, as mergerfs and gocryptfs do, over ext4 on a loop device. `get` and
`update` of 100 files exited with 0, and after a power cut all 100 were wrong. With 20 files none was.

**Cause.** Past 64 paths, one `syncfs` stood in for the sync of each. Linux answers it with success on FUSE, and does not pass it on.

**Fix.** `syncfs` still comes first, since it makes the rest quick. Then each file and folder is synced by itself. The same power cut now loses nothing.
The tests' model of a power cut counts `syncfs` for nothing.

**Test.** `many_files_are_saved_even_on_a_disk_that_ignores_a_sync_of_all_of_it` in `crates/update/src/install/tests/crashes.rs`, and
`each_of_many_files_is_synced_by_itself` in `crates/cli/tests/commands/folders.rs`.

**Cost.** One more `fsync` for each file on Linux. An update of 5,000 small files with nothing to change took about 1 s in place of 0.5 s, on a loop device in
memory. A real disk may flush its cache for each, which was not measured.

**Independent check.** The fix was read, and `get` and `update` of more than 64 files were run, but not on FUSE. No fault was found. The model now keeps less through a
power cut, so it is stricter.
