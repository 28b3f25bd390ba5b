# Honest links are cut as stalled in a long launch

Found as new. Severity S3. Open.

**Found by.** [The launch of 1,000 players with all 40 GB](../the-launchs-time.md#what-stands-in-the-way).

**Promises.** None.

**How it showed.** 3,727 links to honest peers were cut as stalled, which is about four for each player. No promise was broken.

**Cause.** Untraced. One guess is that a block which has begun to leave, at the least share of a slow uplink, takes longer than its receiver allows.

**Test.** None. Only a run of ten core-hours has shown it.

**Still open.** In a launch of an hour or more, a player drops about four honest neighbours as stalled, and finds others.
