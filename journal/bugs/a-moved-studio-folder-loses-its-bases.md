# A studio's folder that has moved loses its bases

Found as new. Severity S3. Open.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** The folder around all `--out` folders was renamed. `promote --copy` of the next release to a new site then missed an object.

**Cause.** `bases.txt` holds absolute paths.

**Still open.** After the `--out` folders have moved, `promote --copy` to a new site misses the objects of earlier bases. Correct the paths in `bases.txt`.
The expected failure is `bases_are_found_after_the_folder_around_them_has_moved`.
