# An old pak that was copied back was called right

Found as B72. Severity S1. Mended.

**Found by.** A review of the project's own caveats.

**How it showed.** A backup put a dropped pak into a sound install. `update` and `verify` ended with 0.

**Cause.** A record that agreed with the files had the last word on every path that it did not list.

**Fix.** A file with exactly the bytes that a release is known to have had there is set aside. A small one stays, and so do settings, since a game may make those itself.

**Test.** `a_dropped_pak_that_is_copied_back_is_a_fault_and_is_set_aside`. The reproduction's `release` was given `--force`, since its second build changes every file and drops one.

**Cost.** `installed` knows only the record, so it notices such a file only once `verify` has. [A game that writes those very bytes itself](a-file-that-the-game-writes-is-set-aside-for-ever.md) has them set aside too, if they are 32 KiB or more.
