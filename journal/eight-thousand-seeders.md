# 8,000 real seeders

## The question

It was written before the runs.

**Do all 8,000 enrolled seeders hold, as real processes, through a start at once, a minute's outage of every origin, a ban and a hotfix?**
One machine cannot answer it: idle, they need about 110 cores and 100 GB. 200 on one machine collapsed, and stand-ins that sent only heartbeats showed nothing about links or keys.

The smallest fleet of machines that can has 40 of 8 cores, with 200 seeders each, and one more for the studio. [The benchmark](../bench/fleet/README.md) runs 8d381e4a's programs and today's by turns on the same machines.
