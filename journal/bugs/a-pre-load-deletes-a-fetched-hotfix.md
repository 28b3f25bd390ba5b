# A pre-load deleted a fetched hotfix

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A launcher fetched a hotfix, and then the next version from another channel. The hotfix was downloaded again when it was installed.

**Cause.** A fetch ended the reservation of every release that its own had a delta from.

**Fix.** It ends only those that it has succeeded in the same channel. The others last until a release that follows them is installed.

**Test.** `a_fetch_of_the_next_version_keeps_a_fetched_hotfix`. The model of a live game now checks this too.

**Cost.** A launcher that fetches one manifest after another, and installs none, keeps all those downloads.
