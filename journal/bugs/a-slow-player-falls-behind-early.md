# A player can fall behind early, and finish long after the rest

Found as new. Severity S3. Open.

**Family.** Slow downloads.

**Found by.** Timing `launch-100` on real processes, by turns with 7b128498.

**Promises.** None.

**How it showed.** In five of six runs at c1fa0f70 and 966b34b1, the last player waited 46 to 63 s, where nearly all others took under 42. In three runs of 7b128498 the last took 41 to 43 s.
[The measurements](../measurements-by-build.md#the-last-comparisons) have each run.

It is in 8d381e4a too. That ran by turns with d2126631, which has all of those commits' changes, on 32 cores of a shared host, with `--net kernel`. These are the longest waits in seconds, with the last player's kind of line where it was a straggler:

| seed | 9731 | 9732 | 9733 | 9721 | 9723 |
| --- | --- | --- | --- | --- | --- |
| 8d381e4a | 83.1 | 41.9 | **48.8**, slow | 42.8 | 43.0 |
| d2126631 | 41.2 | **50.6**, cable | 41.7 | 43.4 | **56.3**, cable |

The host starved the first run of processor time, and everybody was late in it. The others had a median of 40 to 41 s, and kept every promise. Seed 9731 had given 62.6 s before, so the seed does not decide it.

**Cause.** Not traced. The changes to pacing between those two commits only swap containers, by reading. In the three records that we read, the player had a 60 Mbit/s downlink and over 30 links. For its first 12 to 40 s it received only about half of what that carries, and asked seldom.
It then filled its line, but could not make the time up. 7b128498 showed a milder form once.

**Fix.** None yet. One straggler in four runs against two in five tells no commit from another, so halving needs some thirty runs for each step. Left to try: keep the record of a straggler, and find what holds its requests back.

**Test.** None can show it yet. The simulator ran two of those seeds with no straggler, and tests of real processes assert no speeds.

**Cost.** None.

**Still open.** In a launch of a hundred real players, one or two often finish 15 to 55% later than the rest. That is worse than in 7b128498.
