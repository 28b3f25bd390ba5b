# `get` took a saved folder away for a repair that could not work

Found as new. Severity S2. Partly mended.

**Family.** Updates that stop or wait.

**Found by.** An independent test of installs and launchers.

**Promises.** Z80.

**How it showed.** A saved folder had rotted. A folder in it was read-only where a file had to be made or replaced, or could not be read. Each `get` then exited with 1, and the game lay at `OUTPUT.partial`.

**Cause.** Before it renamed the output, `get` asked only whether the damaged files could be written.

**Fix.** On Unix it also asks about each folder that must be synced, or in which a name must be made or taken away. A refusal exits with 5, names the folder, and leaves the output in its place.

**Test.** `so_does_one_whose_folders_forbid_the_repair`, which was seen to fail without the fix. The script says mended.

**Seen since.** An independent test found the same with a listed empty file that could not be read, such as a lock that root owned. No hash opens such a file, so it was first opened after the rename. `get` now asks ahead whether each listed file can be read. `so_does_one_with_an_empty_file_that_cannot_be_read` was seen to fail without that.

**Cost.** One more look at each listed path before a repair.

**Still open.** On Windows a folder's rights are not asked for ahead. If they forbid a repair, `get` exits with 1 and leaves the saved folder at `OUTPUT.partial`. Correct the rights, and run it again. No test shows it, since that takes a real Windows.
