# 8,000 real seeders

## The question

It was written before the runs.

**Do all 8,000 enrolled seeders hold, as real processes, through a start at once, a minute's outage of every origin, a ban and a hotfix?**
One machine cannot answer it: idle, they need about 110 cores and 100 GB. 200 on one machine collapsed, and stand-ins that sent only heartbeats showed nothing about links or keys.

The smallest fleet of machines that can has 40 of 8 cores, with 200 seeders each, and one more for the studio. [The benchmark](../bench/fleet/README.md) runs 8d381e4a's programs and today's by turns on the same machines.

## The runs

Each was run once, with a game of 2 MiB, a hotfix of 1 MiB, keys every 5 s and no limits. Times are the seconds until half, 90% and all of the seeders had done so.

| | 8d381e4a | 3fd62c2b | f5a8499e | 7cdd9aa4 |
| --- | --- | --- | --- | --- |
| had joined | 1.2, 2.3, 2.7 | 1.3, 2.8, 3.5 | 1.0, 1.4, 1.5 | 1.2, 1.7, 2.0 |
| had fresh keys | 22, 28, 34 | 16, 21, 28 | 19, 24, 27 | 16, 21, 27 |
| had the release | 24, 33, 43 | 16, 23, 38 | 20, 25, 43 | 16, 21, 31 |
| were listed | 34, 47, 69 | 26, 40, 53 | 27, 34, 49 | 32, 44, 65 |
| had fresh keys after the origins' return | 3.5, 5.6, 56 | 1.6, 2.1, 3.9 | 1.9, 2.4, 3.9 | 1.2, 1.6, 3.3 |
| had noted the ban | it keeps no note | 5.7, 12, 16 | 42, and only 6,601 | 9.6, 14, 17 |
| served the hotfix | 49, 59, 76 | 12, 19, 26 | only 2,860 | 11, 19, 36 |
| median links: before the outage, at its end, a minute later | 39, 165, 169 | 6, 20, 16 | 6, 20, 19 | 6, 18, 6 |
| most links opened a second in the outage | 22,123 | 7,492 | 7,827 | 7,819 |
| the fewest listed after the return | 5,530 | 7,447 | 4,857 | 8,000 |
| the seeders' cores: at rest, and in the outage | 119, 215 | 64, 90 | 71, 89 | 33, 70 |
| processor time of the seeders and of the origins, s | 64,400, 647 | 35,410, 475 | 40,234, 677 | 21,306, 316 |
| the seeders' private memory, GiB | 168 | 128 | 108 | 119 |
| sent by the origins and by the CDN, GB | 0.9, 17.5 | 0.6, 19.7 | 0.6, 13.7 | 0.6, 15.9 |
| a median machine: busy, stolen | 75%, 6% | 42%, 3% | 48%, 5% | 26%, 7% |
| the median wait of a player that began 10 s before the return, s | 58 | 41 | 39 | 19 |
| right players, of 121 | 121 | 121 | 90 | 121 |
| crashes | 0 | 0 | 0 | 0 |

3fd62c2b has the budget for dials, and servers that sleep. f5a8499e also has the first changes to the service, below. 7cdd9aa4 has their mends and the whole rule for links, and ran an hour later on other machines of the same kind.

**The second and the last run held, and the third did not.** Keys never failed in that one, but [the service's line stayed full](bugs/a-fleet-kept-its-services-line-full.md) from the return to the end.

**Why the last were last.** They waited for the studio's machine, which had the origins, the service and the store behind the CDN's edges, and a tunnel for a line. Its cores were never full, but calls to it and from it timed out. The last seeders spent 25 s between enrolling and starting, with 0.2 s of processor time, and their logs name fetches that stalled. The line's bytes and losses were not recorded, so that it was full is an inference.

## The service

| what grew | what was tried | result |
| --- | --- | --- |
| Every ban had every seeder fetch the whole list. | A separate file of bans was weighed. It needs a second signed format, and has 100 KB itself. **The heartbeat's answer has the list's changes,** as zstd frames against the earlier list. | Among 8,000 stand-ins and a ban a second, a seeder's CDN bytes in 108 s fell from 5.0 MB to 0.6. |
| The same changes, when seeders come and go. | They first shared the whole list's limit of 16 MiB a second. | That fed the third run's collapse. The limit is now 2. |
| A pass over the fleet for each new seeder. | A count once a second. | 6.7 s of processor time for 8,000, from 11.8. |
| The server at which all had enrolled asked for heartbeats 16 s apart for 15 minutes. | Pacing by the living seeders whose last heartbeat came to this server, for bans within 5 s. | **A wrong guess:** the slow pace had been what let the second run recover. The whole fleet now sets it. |
| A stampede for tickets. | A bounded queue, turns of their own for operators, and a refusal that uses up no patience. | See below. |

`bench/tickets/stampede.py` ran on two busy cores, with the records slowed. The build that it measured gave players 112 turns at the records, where both the earlier one and today's give 128.

| players; a ticket's time at the records | build | tickets a second | the median and the last wait, s | `ban` | real `update`s that gave up | the slowest heartbeat, s |
| --- | --- | --- | --- | --- | --- | --- |
| 10,000; 1 s | before | 118 | 54, 76 | failed | 0 of 10 | 5.2 |
| | after | 94 | 41, 105 | worked | 0 of 10 | 1.5 |
| 6,000; 3 s | before | 37 | 103, 156 | failed | 1 of 10 | 1.6 |
| | before | 40 | 108, 146 | failed | 8 of 10 | 5.4 |
| | after, beside that | 31 | 94, 189 | worked | 0 of 10 | 6.9 |
| 17,000; 0.4 s | before | 241 | 52, 68 | worked | 0 of 10 | 11.5 |

In the last row the crowd's own script was starved. So the records set the rate, and the last of a crowd now waits a third longer, since its pauses have grown.

Two leads came to nothing. `seeders_wanted`, which 8d381e4a put at 701 and 1,298 for the idle fleet, never passed 13. And with 8 seeders and 20 lingering players, the origin sent 24% of what the servers sent for a hotfix, or 15% when limited to 40 Mbit/s.

## What stands in the way

- Seeders carry players through an outage, but each new player needs a ticket from the servers, which the returning fleet holds up.
- In the third run the origins' memory rose from 210 to 900 MiB, and their `network` threads took 178 s against 68. They warned that callers came only by TCP. That was not traced.
- The CDN's bytes are nearly all lists: each seeder fetches 312 KB for every release that it starts. While no origin answers, the fleet makes 8,000 requests a second there, five times as many as at rest.
