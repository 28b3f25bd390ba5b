# A day-one patch resets the settings that its sealed release keeps

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** The sealed 2.0 added no path, and marked `settings.ini` as kept. 2.1 was made before the unlock, with 2.0's keys and 1.0 as its base. Its players had their settings set aside.

**Cause.** `release` takes such a build for a hotfix of the base, which [inherits nothing from a sealed release](a-sealed-releases-keep-stops-a-hotfix.md).

**Fix.** A hotfix and a day-one patch can be the same command on the same files, so `release` no longer guesses which it is. It borrows a later release's mark wherever the file has never changed, since that harms no player of either.
Where the file has changed, it refuses until the studio gives `--keep` or `--force`. Whether the later release is sealed makes no difference.

**Test.** `a_day_one_patch_keeps_what_its_sealed_release_keeps`.

**Cost.** That refusal, once. While a mark is borrowed, `update` does not repair that file. The index has a new addition.
