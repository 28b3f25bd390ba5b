# 50,000 players on the studio's path

## The question

It was written before the runs.

**Do 50,000 real players keep every promise on the path that a studio runs,** with a store, a CDN, `serve`, 1,600 enrolled seeders, logins, 5% attackers, churn, a hotfix in mid-launch, and one region's servers down for a minute? And where does their time go?
That path has met only 300 players. [The last run of this size](fifty-thousand-on-a-slower-clock.md) used bare peers and ready tickets, and left two players unfinished.

A tenth of it comes first, on the fewest machines that carry it within a quarter of an hour. One machine would need over half an hour of all its cores, and has no second clock or network to show a fault of the lab's.
