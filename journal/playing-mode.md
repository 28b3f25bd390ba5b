# Playing mode

> **Partly replaced.** Half of the line is still the rule. [One governor for both directions](one-governor.md) changed how the line is measured.

## The problem

A player wants to play while the next patch comes. The aim was that the download adds at most 5 ms to the household's median ping, and 20 at p99.
The rate controllers keep a queue in each direction on purpose, since that is how they know that the line is full. With both directions full, we measured 27 to 54 ms at the median.

## Options

| option | verdict |
| --- | --- |
| Lower the controllers' target to 2 ms | Not tried. Their readings are only good to 10 ms, and one packet takes 6 ms of a 2 Mbit/s uplink |
| Have the launcher set `--up-mbit` and `--down-mbit` | It does not know the line. A limit also makes chunks five times as long |
| **A ceiling at half of the speed that the controllers last measured** | Chosen. They run on beneath it, so a line that shrinks is still noticed |

The median was under 1 ms from the first try. All the work was in the tail, because the speed can only be learnt by filling the line.

| version | what happened (45 s runs) |
| --- | --- |
| No ceiling until the line has been full, and a test after 10 s | The ordinary start overflowed the buffer. p99 was 30 to 80 ms |
| Start low and rise 20% a second; believe the result for 60 s | A hiccup of the machine passed for a full line, and one home stayed at 2.8 of 50 Mbit/s |
| Test again after 4 s, 16 s and 64 s | No home was stuck, but each test is a peak. p99 was 19 to 44 ms |
| **Test once after 15 s, and then every 240 s; bursts of 2 ms** | Below |

A test jumps to 85% of the known speed, rises by 5% a second until it has passed that, and by 20% a second from there.

## Figures

`bench/playing/run.py`, on real processes behind links that the kernel shapes, with a 30 ms round trip and buffers of 100 ms. The mode is on from the start,
and each home sends 50 pings a second for 150 s. One run each, on seed 2. The machine was shared, with a load of about 100 on 32 cores.

| line, down/up | mode | added p50 | p99 | worst | p99 of the first 45 s | Mbit/s down/up |
| --- | --- | --- | --- | --- | --- | --- |
| 16/2 | ordinary | 54 ms | 121 | lost | 121 | 15.6/1.9 |
| | playing | 0.3 | 13.6 | 72 | 31 | 8.4/1.0 |
| 50/10 | ordinary | 37 | 118 | 153 | 113 | 47/9.6 |
| | playing | 0.3 | 9.9 | 64 | 34 | 20.7/4.9 |
| 100/20 | ordinary | 27 | 105 | 137 | 99 | finished early |
| | playing | 0.3 | 10.5 | 37 | 19 | 43.7/9.6 |

So the aim is met over 150 s, and **missed at p99 over the first 45 s**, while the line is filled twice in each direction.
A second run, on seed 31 and a machine that was idle for all but the last 15 s, was no better: 0.3 ms at the median, 13 to 16 at p99, and 29 to 53 in the first 45 s.
So the miss is ours, and not the machine's.
The shaper lets two packets through at once, so on a real 2 Mbit/s line a ping would also wait up to 6 ms for the packet that is leaving.

## What remains

- A line that gets faster is noticed only at the next test, up to four minutes later.
- The speeds are not kept across restarts, which would spare the first peak.
- Mirrors are only held to the ceiling on average. Wi-Fi and competing traffic have not been measured.
