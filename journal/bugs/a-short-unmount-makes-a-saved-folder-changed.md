# A short unmount made a saved folder seem changed

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to `get` and the libraries.

**How it showed.** The volume was away for a second while `get` looked over its saved folder. It exited with 5, and called the untouched folder changed.

**Cause.** It waited for the volume before its walk over the entries, but not during it. What it then missed counted as deleted.

**Fix.** The walk waits at any entry that is missing. If the volume stays away, a download fails with 1, and judges nothing.

**Test.** `an_unmount_during_a_walk_makes_no_entry_seem_missing`.

**Cost.** A few more calls to the system for each entry that is truly missing.
