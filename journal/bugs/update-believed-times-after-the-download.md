# `update` believed the times of files that it had hashed before the download

Found as F12, W3. Severity S1. Mended.

**Found by.** The independent reviews of saving, repair and updates; and of the Windows build.

**How it showed.** A file that rotted during the download was called verified. On Windows, a mod that was applied then and kept the file's time was destroyed or
called verified.

**Cause.** The survey before the commit reused every hash whose file had the same stamp, and on Windows the stamp had no change time.

**Fix.** Each survey hashes everything. Stamps, which now have the change time on Windows too, only cover the seconds from the last survey to the commit, and
nothing is deleted on their word.

**Test.** `a_file_that_seems_untouched_is_hashed_again_after_the_download` in `crates/update/src/install/tests/outcomes.rs`, and
`mods_that_are_applied_during_the_download_and_keep_the_time_are_set_aside` in `crates/cli/tests/commands/updates_on_windows.rs`.

**Cost.** An update that fetches anything reads the whole game twice. After a rewrite in place, the game cannot be played during the second reading.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault. Under Wine, mods that kept the time, of a pak that was to be rewritten in place and of a dropped file, were both kept.
