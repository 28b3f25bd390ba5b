# Some of 50,000 players wait long for a ticket, and so expel late

Found as new. Severity S3. Open.

**Family.** Late expulsions under load.

**Found by.** [The run of 50,000 players on a studio's path](../the-studios-path-at-scale.md).

**Promises.** 4a, 4c.

**How it showed.** 207 players ran for over 10 s before their node began, and the longest wait for a ticket was 22.8 s. 183 of them count as late for the forgers that were expelled meanwhile. The two that we read had no link in that time, and the longest of a tenth's waits was 4.6 s.

**Cause.** Not traced. They came in the busiest part of the launch, before and after one region's servers failed. One machine had all origins and the CDN. Its cores were not full for long, but its host took up to 28% of them.

**Fix.** None yet.

**Test.** None.

**Cost.** None.

**Still open.** In a launch of 50,000, about one player in 230 waits 10 to 23 s for its ticket, and hears of no forger until then. It has no expected failure, since no launch that fits one machine has shown it.
