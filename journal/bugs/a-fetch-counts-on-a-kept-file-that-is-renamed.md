# A fetch counted on a kept file that the release renames

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A release moved a settings file. The fetch planned to copy it, the game then wrote to it, and the update had to download again.

**Cause.** The fetch passed over only the new release's kept paths.

**Fix.** It passes over the installed release's too.

**Test.** `a_fetch_counts_on_no_kept_file_that_the_release_moves`.

**Cost.** None.
