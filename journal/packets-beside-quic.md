# Packets beside QUIC

**The problem.** Processor time had become the main job's bottleneck. Real `home-networks` runs filled 32 cores at 52 to 55
CPU-seconds for each GB, and scored 1.75 where the simulator gave 1.6. [Two rounds of tuning](cpu-per-gigabyte.md) had left a flat
profile. In `launch-100`, the thread that runs the network and the protocol took 53% of all samples: noq 12, tokio 5, copying and
allocating 5, and encryption only 3. Each packet went from the socket to the endpoint's task, through a channel to its connection's
task, into a stream's buffer, to the link's task, and only then into its frame. Each acknowledgement took a packet of its own.

## The options

| option | verdict |
| --- | --- |
| Tune QUIC further. | Two rounds had gained 30%, and the last trials gained 3 to 5% each. |
| Send blocks in QUIC datagrams. | Not built. They pass through the same tasks and packet builder, and we would still have to write the retransmission. |
| Send only blocks beside QUIC, and keep streams for the rest and for relayed links. | Not built. On slow links most packets are not blocks, and there would be two data paths to keep safe. |
| **Send all frames beside QUIC.** | `bc511ea`. The streams are in the commit before it. |

QUIC keeps what is hard and rare: the handshake, address validation, paths, relays and the close. It now accepts no streams or
datagrams, so a stranger can reach less of it. [The packets](../docs/spec/transport.md#packets) are sealed with keys that TLS exports. The
pacer writes up to 44 of them into one buffer for one system call, and the receiver opens them in the socket's buffer and copies them
once, into their frame. Acknowledgements, credit and notes travel with whatever goes next. iroh's relays and our extra sockets
carry such packets as well, so there is one data path.

**The price** is about 1,600 lines of our own reliable transport, where the project's rule is to use a library. It has no socket or
clock, so its tests run a lossy path on a made-up clock, and a fuzz target plays a hostile neighbour. That target ran 2.4 million
inputs in 15 minutes and found nothing. We also gave up ECN, QUIC's pacing within a window, and its hiding of packet numbers.

## What it gained

All builds use the `quick` profile, and the two ran by turns on AMD EPYC virtual machines. The first two rows compare `aaed300` with
`bc511ea` on 32 cores, with `--net kernel`, seeds 71 to 73 and the files in memory. The others ran on 8 cores, and compare `3e9d9da` with a build
shortly after `bc511ea`.
The *slow* twin is `kestrel-100` with 70 peers, 20 MiB, arrivals over 20 s and no faults, on loopback.

| | CPU-s/GB with streams | with packets | score with streams | with packets |
| --- | --- | --- | --- | --- |
| `home-networks` | 63.5, 54.2, 51.5 | **36.7, 38.9, 36.2** | 2.44, 1.86, 1.67 | **1.63, 1.67, 1.66** |
| `launch-100` | 37.6, 38.8, 38.1 | **32.8, 32.7, 29.1** | 1.17, 1.20, 1.19 | 1.19, 1.17, 1.17 |
| *slow* | 135, 131, 130 | **106, 104, 101** | 1.32, 1.29, 1.27 | 1.34, 1.28, 1.32 |
| a source's network thread, `bench/source/run.py --players 4` | 2.2, 2.6, 1.9 | **1.1, 1.1, 1.2** | | |
| a player's, in the same runs | 2.6, 2.7, 2.3 | **1.3, 1.3, 1.3** | | |

The first `home-networks` run with streams broke promise 3b, and the other runs kept every promise. *Slow*'s score is that of its
worst player. Over thirteen runs with packets it ranged from 1.28 to 1.38, so these runs cannot show a change of 0.01. Its median wait
was 0.2 to 0.9 s shorter in each pair.

A lone player waited as long as before, within 1.4 s, on nine paths from 3 to 480 Mbit/s with up to 600 ms and 5% loss. At 281
Mbit/s, 517 ms and 4.7% loss, it waited 43, 47, 56 and 49 s with streams, and 54, 49, 49 and 55 s with packets.

**One gain hid a loss.** With its network twice as fast, a source mixed fewer blocks from each read of a generation, and its workers'
cost rose from 1.6 to 3.2. Its total did not fall until `a408313` made it mix whole batches. A release of `cdcce0d` spends 1.9 to
2.0 in all, of which 1.0 is the network, at the 4 to 7 Gbit/s that four players on the same 8 cores can take.

## What did not help

| trial | CPU-s/GB | why we dropped it |
| --- | --- | --- |
| naps of up to 20 or 30 ms, not 10, on *slow* | 90 to 83 or 75 | The median wait rose by 4% or 9%. |
| naps of 20 ms and chunks of 15, on a quarter of `launch-100` | 24.2 to 22.1 | The score held in two runs, but such naps cost it on slow links, and hide a queue of twice the target. |
| chunks of 10 ms, not 5, on the same | 24.2 to 25.0 | no gain |
| acknowledgements after 120 ms, not 50, on *slow* | 86.6 to 86.1 | no gain |
| mimalloc, side by side with glibc | 1 or 2%, either way | A player's peak memory doubled, to 79 MiB. |
| the kernel's arrival times, so that naps cannot pass for queues | not built | iroh's socket library gives no access to the socket, and has no room for the timestamp. |

Two launches side by side overloaded the 8 cores as their players started, and broke promises 4a and 4c with either transport.
Each figure is one run or the mean of two. The trials were local edits of one or two constants.

## A peer with nothing to do

`bench/idle/run.py` lets 40 players linger, with about 22 links each.

| build | per cent of a core, for the median player | wake-ups a second |
| --- | --- | --- |
| `3e9d9da`, quick | 0.60, 0.43, 0.44 | 47 |
| packets, and the protocol ticks every 250 ms, not 50, while a saved player has no uploads; quick | 0.40, 0.31, 0.30 | 28 to 30 |
| the same, as a release | 0.34, 0.32, 0.23 | 27 to 30 |
| **and QUIC acknowledges a ping at once**, as a release | **0.28, 0.23, 0.23** | 25 to 26 |

The target is 0.3, and the worst player of one run used 0.33. Each run took 20 s on 8 cores, by turns with the other build of its
profile. iroh pings every link each 5 s, and allows no longer gap.

## What is left

**The targets of 14 CPU-s/GB for `launch-100` and 35 for `kestrel-1k` are missed.** A release of `cdcce0d`, which also has cheaper
workers, spent 16.4 and 17.5 on a quarter of `launch-100` on 8 cores, where the quick build of `3e9d9da` had spent 24.4. On
`kestrel-100`, on loopback, the two spent 83.5 and 131, in one run each. We did not run `kestrel-1k`.

Just after `bc511ea`, that quarter of `launch-100` cost 22, and its samples fell like this:

| | share |
| --- | --- |
| the workers: coding, signatures and files, before `a408313` made them cheaper | 32% |
| the kernel, in the network's thread or interrupting a worker; much of it is the lab's routers and shapers | 23% |
| the kernel clearing fresh pages of the virtual machine, as each player reserves its file in memory | 16% |
| libc and generic code, for the protocol and the transport | 9% |
| the protocol and the runtime | 7% |
| our transport, and encryption | 8% |
| tokio, iroh and noq | 5% |

So the transport and its libraries are now about an eighth of it, without the kernel. On slow links a player still wakes a hundred times a second, for 300 µs
with cold caches, to move about four packets. Longer naps are the one large saving that we found, and they cost the score.

We did not find why the cost rose by 17% in the round before. One build varied by 10% from hour to hour on one machine.

## An independent attack

An independent review attacked the transport from its source, and showed four flaws with tests that now guard their cures.

| who | what it could do | the cure |
| --- | --- | --- |
| any neighbour | Call every packet lost. One frame of 4 KB went 2,045 times in 15 s, ahead of other links' blocks. | After eight losses a piece waits 500 ms before each try. It now goes fewer than 50 times. |
| strangers | Begin frames of 720 KiB with one small packet, and ignore the goodbye. Hundreds of such links filled the common budget, and a slow player was evicted first. | A closing link drops its partial frames and takes no more. |
| a stranger | Send pings to a peer with an upload limit. The acknowledgements were charged without bound, so half a second of pings cost a limit of 40 kbit/s a minute of debt, in which no link could send. | Such traffic runs up at most a second of debt. |
| an attacker on the path | Reorder 1,000 packets so that we acknowledged some that we had dropped as replays. | The bound on what we acknowledge never falls. |

We considered a limit on each link's acknowledgements, but QUIC answers its own pings too. So a flood that draws answers at the rate
of a peer's upload limit still holds up its links while it lasts. Neighbours with tickets can still get slow players evicted, if
they are so many that they fill the budget while each holds less than those players do.

## What we got wrong

- We sent a block's lost pieces ahead of all new blocks, and so outside the receiver's cap. After one overflow they kept a downlink
  overflowing.
- We expected `launch-100` to gain as much as `home-networks`. Its packets travel in large batches, which had already spread QUIC's
  cost for each wake-up.
- A firewall that passes QUIC and no other UDP now lets a link open and carry nothing. We have not met one, and do not detect it.
