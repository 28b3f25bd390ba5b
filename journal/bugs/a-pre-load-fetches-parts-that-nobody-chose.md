# A pre-load fetched parts that nobody chose

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A sealed release dropped the chosen `fr` and added a large `jp`. The pre-load counted `jp` in, and ended with 8 under `--max-disk`.

**Cause.** Any new part may be the missing one under another name, and that guess was taken for a need.

**Fix.** A sealed release that drops a part's name signs which of its parts have no path of each old build. Those cannot be a renamed part, and are left out. So is a renamed one that does not fit.

**Test.** `a_preload_fetches_no_new_part_for_one_that_is_dropped`, which was an expected failure, and `a_preload_has_a_part_that_its_release_renames`.

**Cost.** Such a release shows that much more before its key, and earlier programs cannot read it.
