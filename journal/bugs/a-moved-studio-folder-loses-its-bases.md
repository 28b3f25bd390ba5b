# A studio's folder that has moved loses its bases

Found as new. Severity S3. Mended.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** The folder around all `--out` folders was renamed. `promote --copy` of the next release to a new site then missed an object.

**Cause.** `bases.txt` holds absolute paths.

**Fix.** If a noted folder is gone, the end of its path is looked for under each folder around the `--out`. That also serves the notes of earlier programs.

**Test.** `bases_are_found_after_the_folder_around_them_has_moved`.

**Cost.** None.
