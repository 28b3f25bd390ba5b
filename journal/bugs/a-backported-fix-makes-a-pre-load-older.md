# A hotfix with one file of a pre-load made that older

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A hotfix gave the old game one small file of a sealed release. At the unlock, the update by that release's manifest ended with 3.

**Cause.** One new file was enough to take the game for a later one.

**Fix.** The game counts as the old one while it has more of the changed files in their old form than in the new, and most of their bytes are untouched. [Hotfixes of more of them](a-hotfix-makes-a-pre-load-older.md) are another matter.

**Test.** `a_preload_is_installed_after_a_hotfix_that_has_one_of_its_files`.

**Cost.** None.
