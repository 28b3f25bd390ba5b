# A hotfix of the old game deleted a pre-load

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs.

**How it showed.** A player pre-loaded the next version with one more part. After a hotfix, all 42 MiB were fetched again.

**Cause.** A release that listed half of a pre-load's objects was taken for its own. The old game often does.

**Fix.** The note names the release. Another ends it only if it lists the objects that this one was the first to have, has a delta from it, or has followed it unsealed in its channel.

**Test.** `a_download_outlasts_checks_and_hotfixes_though_most_of_it_is_the_old_games`.

**Cost.** `fetched` replaces the note `preload`, which is still read.
