# A killed `promote --copy` keeps sealed releases from leaving its site

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The kill left an empty `releases/ID/`. A sealed release's promotion from that site then exited with 2, and said that it used files of the absent manifest.

**Cause.** A manifest that is absent was taken for a base that is not sealed.

**Fix.** Such a folder is passed over. A manifest that cannot be read still counts.

**Test.** `a_copy_that_was_cut_short_keeps_no_sealed_release_from_leaving_its_site`, which failed before.
