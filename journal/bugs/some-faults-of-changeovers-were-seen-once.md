# Four small faults of changeovers were seen in histories, and not traced

Found as new. Severity S3. Open.

**Family.** Nuisances.

**Found by.** [The independent check of a studio](../checking-a-studio.md).

**Promises.** 8c, A4, L8, X7.

**How it showed.** None lost data or installed a wrong release, and each game was finished.

| history, with `--studio` | what |
| --- | --- |
| 92203 | A stale CDN named a release whose key had been revoked. The player heard of the withdrawal as its peer started, and found no link. It still took most of that release from the CDN in 5 s, with two of the three objects that no other release had. It then installed the live release from the same objects. The judge does not look for this, so it may be common. |
| 92208 | A launcher fetched a release while its game ran, and was closed and opened again. That release was then rolled back. Its objects stayed after the next update, which made 3.8 MB under a cap of 3 MB. |
| 91061 | Within one run the channel went from one release to another, back, and on again. The later release then had its whole `--upload-budget` a second time. The same steps with no faults keep the count. History 92109 reported a spent budget too, on full cores, and was not examined. |
| 91075 | An update with `--keep-current` and `--commands` could not sync its state folder during a promotion. It exited with 13, where it should have gone on or exited with 1. |

**Cause.** Unknown.

**Fix.** None yet, but for the first, which fits [a bug that has been mended](a-player-fetched-a-withdrawn-release-from-the-cdn.md).

**Test.** No test shows them, since none has been made to happen at will.

**Cost.** None.

**Still open.** Rarely, a launcher keeps a withdrawn release beyond its cap, a release that becomes live again gets a new upload budget, or a failing disk ends `--keep-current` with code 13.
