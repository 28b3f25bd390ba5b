# A deadline left no time to sync many folders

Found as new. Severity S2. Mended.

**Found by.** An independent tester, while attacking the fix [for many files](a-deadline-left-no-time-for-syncs.md).

**How it showed.** 1,500 small files changed, each in its own folder, on a disk whose sync takes 10 ms. The update took 93 s under `--deadline 75s`, with a quick mirror at hand.

**Cause.** One sync was counted for each new file. But each changed folder is synced too, and so is its twin in which the old files are judged.

**Fix.** Those are counted.

**Test.** `the_folders_of_new_files_are_synced_too` in `crates/update/src/install/deadline.rs`. It was run without the fix, and failed. The tester's case now ends after 48 s (one run).

**Cost.** Such an update turns to a mirror sooner.

**Independent check.** An independent tester reran the first case, 1,500 files in a folder each with slow syncs: the update took 49 s of its 75.
