# Modelling the full launch

## The problem

The simulator spends over ten minutes of processor time on `kestrel-1k`. `kestrel` has 250 times the peers and 50 times the
blocks for each. So a second engine keeps every peer and link, and drops the messages. [docs/model.md](../lab/model/README.md)
says what is in it.

Two other shapes were set aside unbuilt. Classes of peers sharing one pool of bandwidth would only repeat the bound, and
could not have found the flaw below. A set of generations for each peer would mean comparing 600 bytes across five million
links at every step. Each link keeps one number instead: the blocks that both ends lack.

`kestrel` takes **31 minutes of processor time and 1.6 GiB**. On eight threads of a machine loaded two times over, which gave it
2.4 cores, that was 13 minutes. It has not been timed on eight idle cores.

## Calibration

Three figures were set by hand, once, against simulated `launch-100`, `ten-colluders` and `pile-up`: an uplink is 98% used, a
downlink 97%, and the last batch takes 0.5 s. The first guesses were 96%, 95% and 0.8 s, and gave +5%, +4% and +14% at p50.
Bars against flooders were added at the same time. Everything else is read from the formats and the protocol, except that a
player is assumed to hash its file at 1 GB/s. No real run was used to set anything.

| run | role | its p50, p99 | the model's | error |
| --- | --- | --- | --- | --- |
| `launch-100`, simulated | set | 39.0, 40.7 | 40.0, 42.2 | +2.6%, +3.7% |
| `ten-colluders`, simulated | set | 40.3, 42.7 | 41.4, 43.6 | +2.8%, +2.1% |
| `pile-up`, simulated | set | 48.1, 49.1 | 53.0, 53.1 | **+10.2%**, +8.0% |
| `kestrel-1k`, simulated | predicted | 115.5, 140.0 | 110.3, 121.8 | -4.5%, **-13.0%** |
| `launch-100`, **real** | predicted | 39.7, 41.5 | 40.0, 42.2 | +0.8%, +1.7% |
| `ten-colluders`, **real** | predicted | 42.0, 44.3 | 41.4, 43.6 | -1.4%, -1.6% |
| `pile-up`, **real** | predicted | 57.8, 59.0 | 53.0, 53.1 | -8.3%, -10.0% |
| `kestrel-100`, **real** | predicted | 109.4, 127.4 | 111.8, 122.0 | +2.3%, -4.3% |
| `kestrel-1k`, **real** | predicted | 108.8, 128.4 | 110.3, 121.8 | +1.3%, -5.2% |
| `kestrel-1k-turn`, **real** | predicted | 106.1, 126.2 | 108.2, 121.5 | +2.0%, -3.8% |
| `kestrel-10k`, **real** | predicted before the run | 169.5, 191.4 | 156.8, 166.5 | -7.5%, **-13.0%** |

All are of seed 1, and each real one was then the scenario's latest. The protocol changed while they were made, and the model followed 22db670; against an early real `kestrel-100` it was off by -12.5% and -8.9%. One real `launch-100` in three is a fifth slower than the
others, which the model never is. In simulated `pile-up`, 2 s of the gap is the assumed hash, which the simulator does eight times as
fast, and the model's flooder sends for a whole interval where a real one is cut at its first offence.

**That model missed `kestrel-10k`'s p99 by more than the 10% wanted.** The run's machines were 91% busy at the peak, and honest peers cut each other
as stalled 109,000 times; the model has neither. We did not refit it to that run. [The second calibration](#the-second-calibration) is below.

The estimate of the time to shut an injector out is weaker still. It gave 1.53 intervals on `kestrel-1k` and 1.59 on `kestrel-1k-turn`, where the
first real runs to keep every promise took 1.03 and 1.54. On `kestrel-10k` it gave 1.25, and **the real run took 3.71 and broke the promise**, when attackers
turned as an origin crashed. The model mends routes at once, so its 1.70 for `kestrel`, which has the same coincidence, is no assurance.

## The second calibration

The p99 wait is a slow player's, and its downlink is full throughout. So we counted what such a player receives, in a real launch of 2,375 with 300
injectors. Two costs were missing. Its 130 handshakes cross its downlink too, and the model had charged them only to uplinks. And word of each culprit,
in notices and lists, came to 2,800 bytes, as much as the proof. We added both (62150bf), and changed no figure that was set by hand.

| real run | its build | its p50, p99 | the model's | error | score, real and modelled |
| --- | --- | --- | --- | --- | --- |
| `kestrel-2500-1`, which the count is from | 837b67b | 154.1, 186.1 | 154.4, 175.5 | +0.2%, -5.7% | 1.40, 1.40 |
| `kestrel-10k-1` | 22db670 | 169.5, 191.4 | 162.7, 175.0 | -4.0%, -8.5% | 1.48, 1.39 |
| `kestrel-1k-3` | 22db670 | 108.8, 128.4 | 114.5, 128.7 | +5.2%, +0.2% | 1.34, 1.38 |
| `kestrel-100-2` | 22db670 | 109.4, 127.4 | 113.7, 122.6 | +4.0%, -3.8% | 1.30, 1.35 |
| `kestrel-1k-turn-2` | 22db670 | 106.1, 126.2 | 115.3, 147.5 | +8.7%, **+16.8%** | 1.37, 1.45 |
| `kestrel-1k-4`, run afterwards | 70619e9 | 105.8, 128.5 | 114.5, 128.7 | +8.3%, +0.1% | 1.28, 1.38 |
| `kestrel-100-3`, likewise | 70619e9 | 106.0, 130.4 | 113.7, 122.6 | +7.3%, -6.0% | 1.28, 1.35 |
| `kestrel-1k-turn-3`, likewise | 70619e9 | 104.5, 127.6 | 115.3, 147.5 | **+10.3%, +15.5%** | 1.31, 1.45 |
| `kestrel-1k-5`, likewise | 17a349f | 104.5, 128.5 | 114.5, 128.7 | +9.6%, +0.2% | 1.27, 1.38 |
| `kestrel-10k-2`, likewise | 17a349f | 153.6, 179.5 | 162.7, 175.0 | +5.9%, -2.5% | 1.31, 1.39 |

The model follows 70619e9, so a row of 22db670 compares two protocols as well, and we knew those runs' figures when we added the costs.
Without the two costs it gives 165.0 s for that p99, and 120.7 s at 1,000. Ten seconds is more than the bytes alone explain, so its tail is sensitive.
On the runs made afterwards, its median is 6 to 10% late, and it misses `kestrel-1k-turn`; we have not found why.
It now gives `kestrel` a score of 1.252, with the last save at 6,661 s. With waits 9% longer that would be 1.37, and about 7,100 s.

## The third calibration

The protocol and the transport had moved on, and the model had not. Its median was 8% late on a slice of `kestrel-20k`, and 44% late at real rates, where it still
held a link to 1 MiB a round trip. We changed what can be read from the code: 16 MiB for a link, 3,500 bytes for a handshake, 300 bytes for a culprit, 0.8% for what goes back
along a link, and a seeder's places. We also set two figures by hand again, knowing the first and third rows below: an uplink is 99.5% used, and a downlink 95.5%.

| run | its p50, p99 | the model's | error | score, run and modelled |
| --- | --- | --- | --- | --- |
| `kestrel-20k` cut to 312 players, **real**, on two machines | 150.2, 174.7 | 155.4, 169.4 | +3.5%, -3.0% | 1.27, 1.32 |
| `kestrel-real` cut to 5 players, **real**, with NATs and delay | 72.8, 224.9 | 74.0, 231.6 | +1.7%, +3.0% | |
| `kestrel-real`, simulated | 404.1, 509.4 | 410.2, 513.6 | +1.5%, +0.8% | 1.20, 1.24 |
| `kestrel-20k`, predicted before any run | | 153.4, 168.5 | | 1.31 |

The model's score is about 0.04 too high wherever we can compare. It now gives `kestrel-nat` a score of 1.223, with the last save at 6,810 s. The seeders send 5.0 PB, half of
what a CDN would, whether they are 8,000 of 1 Gbit/s or 800 of 10 Gbit/s. Each full run takes 6 to 10 minutes on 8 cores.

Our first table of fast seeders made them look 10% worse than slow ones. The script had kept the number of seeders that leave, which was then a quarter of them.

## What it found: origins forgot the seeders

The first full run scored **1.405**, though a 1% sample of the same launch scored 1.26. An origin meets each seeder once, and then
over a hundred players a second, and its book of 4,096 addresses evicted at random. Soon newcomers heard of seeders only from
neighbours, who name those that are already popular. No real run has enough peers to show this.

| `kestrel` | before | after (733e3e7) |
| --- | --- | --- |
| players on a seeder at 200 s: p10, p50, p90 | 1, 8, 74 | 19, 25, 32 |
| seeders' uplinks carrying blocks, at 200 s and at 4,000 s | 51%, 81% | 91%, 90% |
| longest route to an origin | 7 hops | 5 |
| score | 1.405 | **1.271** |

Now the book has 16,384 places and players are evicted first. Between the two runs the bound on a sender's weights also went from 8 to 4,
and the model learnt that a peer without a route dials the origins again; the one player that never saved in the first run was
probably that omission. On an open patch, where anyone may call itself a seeder, the book still evicts at random.

## Who is served first

On the 1% sample, with everything else equal:

| a sender favours | score | last save |
| --- | --- | --- |
| nobody | 1.384 | 15 miss the deadline |
| the longest wait at the average rate so far | 1.324 | 6,718 s |
| the longest wait at the best rate so far | 1.286 | 6,557 s |

The protocol's own rule is close to the last; see [who-is-served-next.md](who-is-served-next.md).

## What went wrong in the model

- With a slow origin and fast players, everyone finished in 12 s though one copy took 40 s to leave the origin. Links take each
  peer's blocks to be independent. Nobody may now have more than the sources could have sent. Capping by what they *had* sent
  stalled the swarm for ever.
- **The last save is its least steady figure.** Late in a launch the attackers who send junk have only a few players left to dial, and
  in some variants they fill those players' downlinks and add up to 1,400 s. The model makes junk last an interval on each link, which
  errs against us, but no real run has had thousands of idle attackers and a handful of victims. It deserves one.
