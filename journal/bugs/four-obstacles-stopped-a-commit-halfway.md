# Four obstacles were met only in the middle of a commit

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The game was left half updated by a disk with room for the new files and not for 1,800 new folders, and by what `chattr` had fixed: a folder
that the release drops, a file whose mode changes, and a folder that may only be added to.

**Cause.** Only files were counted as needing room, and only what was to be moved was asked for such marks.

**Fix.** New folders and links are counted, and so are the folders in which old files are judged. The marks are looked for before the first change. A fixed
folder that the release drops just stays, as one with saves in it does.

**Test.** `new_folders_need_room_too` and `what_chattr_has_fixed_stops_no_commit_halfway` in `crates/update/src/install/tests/refusals.rs`. They were run
without the fix, and failed.

**Cost.** A plan asks for 4 KiB more for each such folder.

**Independent check.** An independent tester reran the four cases, and none stopped a commit. But new folders still did on exFAT with clusters of 128
KiB and on ext4 with few inodes, and a release that only adds a file to an append-only folder was now refused.
What that tester found was mended afterwards.
Allowing append-only folders let one of the updater's own stop a commit halfway, as another tester found. Those are checked again, and the same test has that case.
An independent tester made six folders append-only in turn. Adding to a game's folder now works, but an append-only `set-aside` folder stopped a
commit halfway, where it had been refused beforehand. After the next fix it was refused beforehand again.
