# Why a starved player stopped uploading

[A later page](overload-costs-only-time.md) has the few senders and the deeper bucket that this one leaves out.

## The problem

Players that had under half of the processor time that they wanted uploaded a sixth of their proportional share, lost their links, and reported `udp_blocked`.
With the servers as short, the swarm once delivered a sixth of its proportional share.

The launch is that of [the budget for audits](one-budget-of-work.md#the-test). Unhindered, the 25 players use about 0.9 cores, receive 46 MB/s and mix 26 for others, and the whole swarm uses 1.3.
A cgroup then holds all players to 0.38 cores, a load of 2.4, or the whole swarm to 0.37, a load of 3.5. Each figure is one run, from 20 s on, with up to five others beside it on four cores of a
busy machine. Repeats differ by a quarter, so small differences mean nothing. All have the budget for audits. A trial build printed each peer's rates, round trips and jobs' times every second.

## Before and after

The programs before and after this page's mend and the budget for audits, side by side, on two fresh seeds, from 20 to 62 s. A few other changes lie between them.

| | received, MB/s | mixed | received from players | links lost | slowest expulsion, s |
| --- | --- | --- | --- | --- | --- |
| players at 2.4: in proportion | 19.4 | 11.0 | 9.6 | | |
| before | 16.4, 15.5 | 1.8, 1.7 | 1.2, 1.3 | 375, 413 | 13.9, 14.4 |
| after | 25.1, 24.7 | 4.6, 4.5 | 2.9, 2.9 | 45, 39 | 5.9, 4.0 |
| everyone at 3.5: in proportion | 13.1 | | | | |
| before | 2.1, 2.7 | 1.6, 1.7 | 0.9, 1.1 | 297, 90 | 50, 40 |
| after | 5.9, 6.0 | 1.9, 2.8 | 1.1, 1.2 | 277, 116 | **46**, 10.2 |

## Wrong guesses

We expected the controllers to take the receivers' lateness for a queue. With every echo reporting no queue, and then every wait read as zero too, players mixed 4.3 and 4.1 MB/s, against 4.5.
Their uplinks' estimates had fallen by only a quarter. So we did not go on to the kernel's arrival times, which our socket library also has no room for beside ECN's marks.

## The cause

Round trips on loopback were 1.2 to 3.5 s, and seeders sent thousands of packets again that had not been lost. The socket's reader gave up its turn after 32 datagrams, and each turn
costs a pass of the pacer and of the node. A starved player had too few turns, so the socket stayed unemptied for seconds on end. Acknowledgements of its uploads, its tag pages and its handshakes all
stood behind the blocks. Late pages brought audits, and those took more time. [Seeders had had the same fault](a-cheaper-seeder.md).

| players at a load of 2.4 | received, MB/s | mixed | round trip, s |
| --- | --- | --- | --- |
| in proportion | 19.4 | 11.0 | |
| 32 reads a turn | 18.6 | 5.3 | 1.7 |
| **1,024 reads a turn** | **25.4** | **5.2** | **0.6** |
| 32, and requests held to 2 s of blocks while timers are late | 20.9 | 5.3 | 1.5 |
| 1,024, and the same | 23.8 | 4.7 | 0.5 |
| 1,024, and the sender's bucket 200 ms deep | 25.7 | 5.7 | 0.8 |
| 1,024, and batches for 800 ms ahead | 25.7 | 4.9 | 0.5 |

So the socket's mend restores downloads and round trips, and adds no uploads by itself. Before the budget for audits, players at a load of 2.2 mixed 1.6 to 3.2 MB/s.
Not all that is mixed arrives, since requests are cancelled and forgers take blocks too: honest players received 3.3 MB/s of the 5.2, where 9.6 would be in proportion.
With 32 reads, neither nicer workers nor a stop to requests while the socket was behind brought the round trip under 2.4 s. What had been asked for already was seconds of work.

At a load of 13, players had reported `udp_blocked` 13 times. With 1,024 reads, and the deeper bucket below, none did. A probe now also withholds that verdict if a timer of ours was late meanwhile.

## The whole swarm at a load of 3.5

In proportion it would receive 13.1 MB/s. The aim was 70% of that, 9.2, with no expulsion later than 10 s. **No option met both reliably.**

| | received, MB/s | slowest expulsion, s |
| --- | --- | --- |
| 32 reads a turn | 7.2 | 10.1 |
| **1,024 reads**, two runs | **8.0, 6.9** | **5.1, 10.8** |
| and buckets 200 ms deep, with batches for 800 ms | 10.8 | 14.2 |
| those, and requests held to 2 s | 11.4 | 14.6 |
| those, and requests held to 1 s, with nicer workers | 7.7 | 6.9 |
| those, with no such limit and much nicer workers | 12.6 | 9.4 |
| a bucket that deepens as timers are late, by up to 50, 100, 100 and 200 ms | 9.6, 8.5, 8.2, 9.4 | 19.7, 8.9, 26.4, 11.9 |

A sender that gets a core every 200 ms, and may save up 30 ms, uses a sixth of its line. A deeper bucket mends that, and mostly for the servers, whose blocks cost the swarm least.
But the players then have more to do in each turn, their timers are up to a second late, and an expulsion takes a dozen such turns in a row. A late expulsion breaks a promise and a slower download does not,
so the bucket stays as it was. a6fcaf50 has the one that deepens. Nicer workers did well once and badly twice, and would give a real player's share of a core away to other programs.

## What stands in the way

At that load a player mixes 1.3 blocks for each read of a generation, and runs more checks than it receives blocks, since each tripwire tries every open generation. Both costs follow
the number of senders and of open generations, and not the bytes. A starved player should ask fewer senders for whole batches. We did not build that.
