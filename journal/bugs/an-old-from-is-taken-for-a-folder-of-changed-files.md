# A whole build is refused because of an old `--from`

Found as new. Severity S3. Mended.

**Found by.** An independent test of `release`, on real processes.

**How it showed.** Once nearly every file had changed since an old build, a file that was dropped long before made the new one seem partial.

**Cause.** The check counted losses that an earlier release had weighed.

**Fix.** It passes over the paths that earlier releases list as dropped and no longer ship.

**Test.** `a_file_that_was_dropped_long_ago_does_not_make_a_build_seem_partial`.

**Cost.** None known.
