# 50,000 players on the studio's path

## The question

It was written before the runs.

**Do 50,000 real players keep every promise on the path that a studio runs,** with a store, a CDN, `serve`, 1,600 enrolled seeders, logins, 5% attackers, churn, a hotfix in mid-launch, and one region's servers down for a minute? And where does their time go?
That path has met only 300 players. [The last run of this size](fifty-thousand-on-a-slower-clock.md) used bare peers and ready tickets, and left two players unfinished.

A tenth of it comes first, on the fewest machines that carry it within a quarter of an hour. One machine would need over half an hour of all its cores, and has no second clock or network to show a fault of the lab's.

## The runs

Each is one run of seed 1, with `--net kernel`, on virtual machines of 8 cores. One machine had the origins, the store and the CDN. The game has 6 MiB, and lines have a fiftieth of the real rates.
Asia's servers are down from 35 to 95 s, and the hotfix comes at about 50 s. Times are seconds of the slower clock. [The lab's design](a-studios-path-in-the-lab.md) says what it leaves out.

The first column is from before the work on speed. 8d381e4a could not run, since the lab's attackers speak only today's wire. There was no budget for 50,000 with both builds. [The large run's report](../bench/results/measured/studio-50k.json.gz) has every violation.

| | 5,000, at 78354190 | 5,000, with the peers of 415cfdb0 | 50,000, with those of 7cdd9aa4 |
| --- | --- | --- | --- |
| machines; K | 25; 4 | 25; 4 | 97; 10 |
| **the last save; over the limit of 83 s** | **169, seen in its record; 2.0** | **143; 1.7** | **153; 1.8** |
| arrived: half, 90%, last | 22, 37, 50 | 22, 37, 50 | 22, 37, 50 |
| had a ticket | 22, 38, 53 | 22, 38, 51 | 22, 38, 67 |
| first block | 23, 39, 54 | 23, 39, 52 | 23, 40, 69 |
| saved | 82, 98, 169 | 80, 94, 143 | 90, 104, 153 |
| a wait: typical; slowest 1% | 57; 94 | 55; 88 | 64; 96 |
| score | 3.18 | 3.15 | 3.41 |
| the first 90%'s wait: receiving at the line's rate | 13.6 | 13.7 | 14.7 |
| waiting for senders, and headers | 41.2 | 39.3 | 47.6 |
| joining; saving; crashed | 1.1; 1.1; 0.1 | 1.1; 1.3; 0.1 | 1.4; 0.9; 0.1 |
| uplinks filled with payload until 90% had saved: players; servers | 58%; 57% | 60%; 59% | 56%; 48% |
| players' blocks that never arrived | 20% | 20% | 24% |
| the wait for a ticket: typical; slowest 1%; longest | 0.5; 1.4; 4.6 | 0.6; 0.8; 4.6 | 0.6; 3.1; 22.8 |
| real processor seconds: players; seeders; origins | 15,935; 5,063; 288 | 12,628; 2,972; 272 | 170,141; 34,973; 1,195 |
| the busiest machine: mean; worst second; stolen | 60%; 97%; 25% | 47%; 89%; 32% | 64%; 99%; 32% |
| the studio's bill; its messages other than blocks | 76%; 8% | 76%; 8% | 79%; 16% |
| honest players who saved | 4,750 of 4,751, when we stopped it at 170 s | all 4,751 | **all 47,500** |
| bad blocks received; passed on; honest peers expelled | 661; 0; 0 | 795; 0; 0 | 8,590; 0; 0 |
| the slowest expulsion, in key intervals | **2.10** | **2.34** | **4.87** |
| peers that broke a promise | 4a: 1 | 4a: 4,306; 4c: 78 | 4a or 4c: 284; 3b: 3; no record for over 10 s: 207 |

The limit is the last player's arrival, plus the least wait that its line and all uplinks allow. It counts every uplink as payload for honest players, and leaves out the hotfix.

## The answer

**No. All 50,000 finish, with nothing wrong saved or passed on, but some expel late.** 284 did so, against over 47,000 in the last run of this size.

- 183 of those are among the 207 that [waited over 10 s before their node began](bugs/some-of-fifty-thousand-wait-long-for-a-ticket.md). The checker starts their deadline at their arrival, and each is late for hundreds of forgers. So the report counts only 183 of 1,450 injectors as expelled in time everywhere.
- Of the other 101, 58 are on 0.2 Mbit/s uplinks. They are not traced.
- In each tenth [one forger's only witness was on such an uplink](bugs/a-regions-players-mob-the-surviving-seeders.md), just after the outage.

**Until 90% have saved, players wait for senders,** for three quarters of their time. The uplinks are not full of payload: handshakes and proofs are as large as at real rates, and 1,500 proofs weigh much beside 6 MiB. Each player made about one link a second after the hotfix.

**The last ones are last because of their lines, and Asia's outage.** The last 1% have slow lines, two thirds of them at least in Asia. They came at 34 s on average, and received for half of their wait.

## How far that is from the brief

It has a fifth of the players and a 6,400th of the patch, on a clock that hides a lack of processor time. So it says much about joining and evidence, and little about bulk. [The simulations](the-launchs-time.md) have that.
The three runs took about 620 core-hours.
