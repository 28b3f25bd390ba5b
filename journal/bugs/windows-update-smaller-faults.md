# On Windows, `update` misjudged locked files, sparse files and protected folders

Found as W13. Severity S3. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** By reading: (c) a folder that refuses writes was met only in the commit; (d) a sparse download counted at its full length; (f) a read that
met a byte-range lock counted as damage; (g) a release could list `.patchſwarm`.

**Cause.** Each was a shortcut in the Windows code, or for (g) a comparison of ASCII alone.

**Fix.** (c) The folder is opened with the right to add a file. (d) Only the allocated size counts. (f) Only the disk's own errors are damage; a lock is waited
for and then gives exit 6. (g) Names are folded as the listing folds them.

**Test.** `only_a_lasting_error_of_the_disk_is_damage` in `crates/update/src/install/reading.rs`, and
`nothing_is_listed_beneath_a_link_or_in_the_updaters_folder` in `crates/update/src/format/build.rs`. (d) has
`the_holes_in_an_earlier_download_do_not_count_as_room` in `crates/update/src/install/tests/refusals.rs`, on Linux. Wine has no access lists, sparse files or enforced
locks, so (c), (d) and (f) have not been shown there.

**Cost.** None.
