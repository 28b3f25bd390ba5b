# A closed folder above the studio's stopped `renew`

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to the studio's commands.

**How it showed.** The user gave relative paths, and could not enter a folder above the working one. `renew`, `amend` and `withdraw` failed to read a manifest that was readable.

**Cause.** The search for a release's copies, and that for the note of promotions, failed if a path could not be made absolute.

**Fix.** If that is forbidden, it finds the note of the copies by the relative path.

**Test.** `a_closed_folder_above_the_working_one_does_not_stop_a_renewal`.

**Cost.** Such a user cannot search the folders around the keys, so it finds no note of promotions, and a renewal needs other word, such as an origin's, that its copy is the latest.
