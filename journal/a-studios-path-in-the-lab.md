# A studio's path in the lab

## The problem

The lab's large launches used bare peers and ready tickets. A studio runs a store, a CDN, `serve`, enrolled seeders, and `update` with logins. That path had met 300 players on one machine, with no checker, and [even that showed five bugs](bugs/README.md).
The lab could already keep a game in a store, but only on one machine, with `origin` and `seed`, and with tickets of its own.

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| Where does it live? | A script beside the lab, as `tools/month` is; or a key of the scenario | The key `service`. The checker, the attackers, the faults, the kernel's links and the slower clock then all apply, and none is written twice. |
| How do origins share the store and the records? | An S3 server that all machines reach; or two folders, with all origins on one machine | Folders. An origin's site is only its address on the lab's network, so the delays stay right. **A bucket's latency and its limits are not tested.** |
| How do other machines learn a release? | Each repeats `push` from the seed; each reads the CDN; or the studio's machine sends it | It sends it. A release's number and its ledger depend on the time, so they cannot be repeated. Reading the CDN would add the harness's bytes to the studio's bill. Only files and the ledgers' times travel, and no orders. |
| What is the CDN? | A server in the lab; or nginx | nginx, which the lab had already. It has one site and plain HTTP, so neither an edge's cache nor its handshakes are tested. |
| How do attackers get in? | With the lab's tickets; or by logging in | They log in, so each conviction makes the service ban a real account and sign a new list. |
| When did a player get its ticket? | A new event in the product; or the time of the file | The file's time. The product has no switch for the lab. |

## What the first runs showed

- **Attackers died of the hotfix.** They run as `get` does, which ends when its channel moves on before it has saved. They now go on with the new release.
- **One nginx is not enough.** An `update` keeps about four connections to the CDN open (484 for about 130 peers), and a process had 20,000 descriptors. The lab starts one for each 2,048 peers.
- **The harness walked the whole fleet's peers three times at each wake-up,** though a hundredth of them are its own. We saw that by reading, and mended it before any run.
- **A peer makes about 57 requests of the CDN** in a launch with one hotfix, and 43% of them get a 404: the looks for a withdrawal.
- **500 peers on four shared cores at K = 4 collapsed,** and the CDN then sent a third of all that players received. 250 at K = 5 kept every promise.

## The lab's own cost

In `studio-5k` on 25 virtual machines at K = 4, the cores were busy for 59,100 s. Players had 15,900 of those, seeders 5,100, attackers 4,900, origins 300 and the harness 9,800. The hosts took 9,300.
The other 13,700 belong to no process of the lab; probably they are the machines' own tunnel, which carries each of the trunk's datagrams. A slower clock spreads the same packets over more real time, so nearly every packet had a wake-up and a datagram of its own.

Each trial ran beside its control, once, with 106 peers in three shares on four busy cores.

| trial | the harness's processor time | verdict |
| --- | --- | --- |
| Every lane rests 0.5 ms of the slower time once it has caught up | 67 s against 70 | Too short: at that size a lane has a packet only every few milliseconds. |
| Lanes rest 1 ms; the trunk has one sender, which rests 2 ms | 36 s against 42, for 12% more bytes | Taken. It adds up to 5 ms to a packet's way, and nothing in real time. One machine cannot show what it saves a tunnel. |

On the same number of machines, a second run of `studio-5k` had those batches. The harness took 5,000 s, not 9,800, and the time that belongs to no process was 6,500, not 13,700. Its peers were of a later build too, and it was 7% shorter, so the batches alone gain somewhat less.

Attackers cost six times a player each, and were left alone: most stay to the end, and a slower poll of their shared notes would weaken the attack.

**The studio's machine is the limit of this design.** It was 26% busy in the first run, and over 60% in its worst second. Ten times the players at K = 12 give it 3.3 times the work.
The CDN sent 285 KB for each peer. Honest players' objects were a seventh of that, and most of the rest was probably the downloads of expelled attackers. A caching edge on each machine would take that load away, and is not built.

## Why players wait three times their bound

The first run's median wait was 57 s for a bound of 20, and 41 s of the mean were `unfilled`. **The launch is short of supply, and did not stall.** The one seeder that we read sent 16 to 20 of its 20 Mbit/s from 10 to 80 s, and the swarm delivered about 400 MB/s through the outage and the hotfix.
The bound takes every uplink to carry only payload, to honest players, and leaves the hotfix out. But the hotfix added 14% to the objects, and servers gave 11% of their bytes to attackers and 12% to other messages.
Players' uplinks carried 58% payload, and a fifth of the blocks that they mixed never arrived. Those lines have a fiftieth of the real rates for the same handshakes, so this does not predict a real launch.

A simulated twin with a hundredth of the players, and so with more of its supply from origins, shows what each part costs (seed 1):

| launch | median wait | slowest 1% |
| --- | --- | --- |
| as it is | 42.5 s | 63.2 s |
| no hotfix | 38.6 | 59.3 |
| no attackers | 38.5 | 59.1 |
| no outage | 33.5 | 48.2 |

Our first guess was that the hotfix made everyone change links, since 129,000 were made in the next 30 s. That is about one a second for each player, and the four typical players that we read made 2 to 3 a second before it.
