# A hotfix with one file of a pre-load made that older

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and pre-loads.

**Promises.** P2.

**How it showed.** A hotfix gave the old game one small file of a sealed release. At the unlock, the update by that release's manifest ended with 3.

**Cause.** One new file was enough to take the game for a later one.

**What was tried.** Counting the game as the old one while most changed files had their old form. A later fix that put most of them back then looked the same, and a stale manifest undid it with exit code 0. That is worse, so the change was undone.

The signed ancestry cannot decide either. It joins releases of one game, and a day-one patch on the old base has no sealed release in it.

**First fix.** [The time of the unlock](a-hotfix-makes-a-pre-load-older.md) decides, and not the files.

**Its cost.** As on that page.

**Fix.** Under [the ledger](../an-install-follows-the-ledger.md) no file decides. A pre-load is later than any release that the install had before the unlock.

**Test.** `a_preload_is_installed_after_a_hotfix_that_has_one_of_its_files`. `a_stale_manifest_does_not_undo_the_fix_of_a_preload` guards what the first attempt broke.

**Cost.** None.
