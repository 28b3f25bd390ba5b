# A kept file that may not be read stopped every rewrite in place

Found as new. Severity S2. Mended.

**Found by.** Reading the code, for [the same on Windows](a-held-kept-file-stops-a-fetch-on-windows.md).

**How it showed.** With such a file in the game, an update that rewrites a pak in place made three plans, and ended with 3.

**Cause.** The survey [leaves such a file out](an-unreadable-kept-file-stops-every-update.md). The last check before a rewrite then took it for a file that had appeared since.

**Fix.** That check leaves it out too.

**Test.** `nor_does_it_stop_a_rewrite`, which failed without the fix.

**Cost.** None.
