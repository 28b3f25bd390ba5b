# A day-one patch resets the settings that its sealed release keeps

Found as new. Severity S1. Open.

**Found by.** An independent test of the latest fixes.

**How it showed.** The sealed 2.0 added no path, and marked `settings.ini` as kept. 2.1 was made before the unlock, with 2.0's keys and 1.0 as its base. Its players had their settings set aside.

**Cause.** `release` takes such a build for a hotfix of the base, which [inherits nothing from a sealed release](a-sealed-releases-keep-stops-a-hotfix.md).

**Still open.** An open release that is made on the old base before an unlock may lose the sealed release's `--keep` marks, so that players' settings are set aside. Give it those patterns yourself. The expected failure is `a_day_one_patch_keeps_what_its_sealed_release_keeps`.
