# A hotfix with one file of a pre-load made that older

Found as new. Severity S3. Open.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A hotfix gave the old game one small file of a sealed release. At the unlock, the update by that release's manifest ended with 3.

**Cause.** One new file was enough to take the game for a later one.

**What was tried.** Counting the game as the old one while most changed files had their old form. A later fix that put most of them back then looked the same, and a stale manifest undid it with exit code 0. That is worse, so the change was undone.

**What to try.** Ask the signed ancestry whether the installed release descends from the offered one.

**Still open.** A pre-load is refused as older by its manifest if a hotfix with a higher number has one of its new files. The expected failure is `a_preload_is_installed_after_a_hotfix_that_has_one_of_its_files`.
