# A neighbour that an update had had long ago excused a withdrawal that was cut short

Found as new. Severity S1. Mended.

**Found by.** An independent tester, while attacking the fix of [the last look](the-last-look-skipped-a-manifests-file.md).

**How it showed.** An update was paused after its download, and the origin went down. Over a minute later the release was withdrawn, and the statement's upload was cut short. The update
reached nobody, passed over the damaged file, and installed the release.

**Cause.** Whether it had [had a neighbour lately](a-closed-link-excused-a-cut-upload.md) was worked out only when its peer reported. That peer ends with the download, so the answer stood for ever.

**Fix.** The time is kept, and judged at the last look.

**Test.** A neighbour's word has since been replaced by [a yes](../only-a-yes.md): `a_damaged_file_on_a_mirror_only_makes_a_later_run_wait_for_an_origin`.

**Cost.** An update whose last check takes over a minute, and that then reaches nobody, is now stopped by a damaged statement, [as a later run is](a-mirror-stops-a-later-run-behind-a-nat.md).

**Independent check.** None yet.
An independent tester reran the first case by file and by URL: the update ended with 3, and with 11 for a whole statement.
