# A check of the live game deleted an early download

Found as new. Severity S3. Mended.

**Found by.** An independent test of a studio's work.

**How it showed.** An unsealed next version was fetched with `--fetch-only`. An update of the live game, with nothing to do, deleted it.

**Cause.** Only a sealed release reserved its objects.

**Fix.** Every fetch does, [under its release](a-hotfix-deletes-a-pre-load.md). It also syncs the stage before it reports `fetched`.

**Test.** `a_download_outlasts_checks_and_hotfixes_though_most_of_it_is_the_old_games`.

**Cost.** Such a download holds its disk for up to 30 days, also against a hotfix that needs the room. Cancelling an update of its release frees it.
