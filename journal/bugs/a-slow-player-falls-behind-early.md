# A player on a slow line can fall behind early, and finish long after the rest

Found as new. Severity S3. Open.

**Family.** Slow downloads.

**Found by.** Timing `launch-100` on real processes, by turns with 7b128498.

**Promises.** None.

**How it showed.** In five of six runs at c1fa0f70 and 966b34b1, the last player waited 46 to 63 s, where nearly all others took under 42. In three runs of 7b128498 the last took 41 to 43 s.
[The measurements](../measurements-by-build.md#the-last-comparisons) have each run.

**Cause.** Not traced. In the three records that we read, the player had a 60 Mbit/s downlink and over 30 links. For its first 12 to 40 s it received only about half of what that carries, and asked seldom.
It then filled its line, but could not make the time up. 7b128498 showed a milder form once.

**Fix.** None yet. Left to try: find the commit by halving, starting with the changes to serving in turns and to the downlink's pacing.

**Test.** None can show it yet. The simulator ran two of those seeds with no straggler, and tests of real processes assert no speeds.

**Cost.** None.

**Still open.** In a launch of a hundred real players, one or two on slow lines often finish 15% later than the rest, and once 55% later. That is worse than in 7b128498.
