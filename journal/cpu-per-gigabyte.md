# CPU for each gigabyte

> **Partly replaced.** The naps stand. [Packets beside QUIC](packets-beside-quic.md) took the frames out of QUIC's streams, as the last lines here suggest,
> and [The cost of a payload](the-cost-of-a-payload.md) made requests larger.

**The problem.** The aim is 16 CPU-s/GB on `launch-100 --net kernel`. A quiet 32-core EPYC machine
measured about 40. On slow links it was 100 or more, which decides how many machines a large run needs.
**The aim is missed.** A first round reached about 33, and [a second](#the-second-round) about 27.

## The profile

```sh
perf record -g target/release/patchswarm-lab run SCENARIO.toml --net kernel
```

Two small launches on a busy Xeon, at 241940e. *Fast* is `launch-100` with 29 players, one seeder and a
100 Mbit/s origin. *Slow* is `kestrel-100` with 29 players, one seeder and 12 MiB, on loopback, without
attacks or faults. Figures are per cent of the peers' samples.

| | fast | slow |
| --- | --- | --- |
| noq, iroh, tokio and tracing | 25 | 34 |
| sending and receiving in the kernel | 7 | 6 |
| soft interrupts: the lab's routers, and delivery | 10 | 3 |
| sleeping and waking | 4 | 10 |
| reading and writing the patch | 11 | 4 |
| copying and allocating in libc | 8 | 8 |
| Ed25519 | 6 | 6 |
| coding and BLAKE3 | 9 | 2 |
| encrypting packets, and handshakes | 7 | 6 |
| of which P-384 | 2 | 2 |
| our protocol and transport | 4 | 6 |

It is flat. Of *slow*'s 444,000 packets, 254,000 would have carried the patch, and 93,000 frames were
acknowledgements. noq never adds one that is not yet due to a packet that is leaving anyway, and allows
it no more delay than 25 ms or a round trip, so most control messages cost two packets.

## What changed

- **Naps follow the load** (`crates/net/src/nap.rs`): until 0.6 ms of work has gathered, 10 ms at most.
  Alone, this took *slow* from 96.6 to 71.8, and its context switches from 382,000 to 166,000.
- **A receiver takes its own nap off the delay that it reports.** With naps of 20 ms and other coarse
  settings, *slow* had scored 2.9: senders took the naps for a queue, which no backing off could shorten.
  Waiting for a core looks the same, so this also helps on an overloaded machine. At a load of 120, one
  run each, the old build scored 1.89 on loopback and 2.18 on kernel links, and the new one about 1.4 on both.
- **Handshakes use X25519.** rustls chose P-384, which we saw only as an odd symbol in the profile.
- **Only the stream that has data is polled.** Polling a pending `accept_uni` wakes the whole connection.
- **Echoes are asked for a fifth as often** while a configured limit sets the rate.
- **The transport's logging is compiled out** of release builds.

The last four were not measured apart. Together, in CPU-s/GB, with scores in brackets:

| launch | before | after |
| --- | --- | --- |
| `launch-100`, quiet EPYC, 8b79f20 against 84dac64 | 39.6 (1.20), 41.3 (1.24), 49.4 (1.52) | 32.9 (1.19), one run |
| *fast* at 128 MiB, side by side on the busy Xeon | 26.0 (1.45), 26.6 (1.22), 26.1 (1.38) | 22.4 (1.34), 22.4 (1.24), 23.0 (1.29) |
| *slow*, likewise | 109 (1.30), 112 (1.29), 104 (1.29) | 78 (1.28), 81 (1.29), 76 (1.25) |

The last two rows compare 241940e with a build that also has other changes to the protocol.
A player's peak memory in that `launch-100` run was 36 MiB.

**The lab's part.** In that run the machine spent 579 s in user code, 210 s in system calls and 117 s in
soft interrupts, which is where the lab's routers forward and shape. That is at most 4.4 of the 32.9.

## What did not help, or not enough

Rows on `launch-100` are single runs on the quiet machine. Its disk stalled in several, so their scores
(1.17 to 1.55) say little. The switches are in 84dac64.

| trial | CPU-s/GB | why not |
| --- | --- | --- |
| thin link-time optimisation | 0 to 4% less | every small change would optimise everything again |
| fat, with one codegen unit | 32.9 to 29.3 | the build takes 293 s for 71 |
| fat, and the downloads in memory | 27.0 | shows what ext4 costs |
| fat, and naps for 2 ms of work | 27.3 | its score was 1.55, with the disk stalling; worth another try |
| that, with 10 ms chunks, an acknowledgement for 30 packets, and rare echoes | 27.0 | no gain |
| naps of up to 20 ms | 71 to 63 on *slow* | longer than the uplink's queue lasts |

**A mistake.** With X25519 we also chose AES-128, without measuring it. iroh seals Retry tokens with a
32-byte key under the first cipher suite, so any crowd of callers then aborted the process. e12b5c9 undid it.

**Not tried,** as the profile gives each about 2% or less: keeping neighbours' keys decompressed, the
copies in `Message::encode` and `decode`, and the record's JSON. Reaching 16 would take fewer packets, so
a QUIC that lets acknowledgements ride along, and mixing without a copy from the page cache.

## The second round

That last guess was wrong. With [our own copy of QUIC](patching-quic.md) we could try it, and **the cost is in
wake-ups, not in packets**. On slow links a peer wakes a hundred times a second, with cold caches, for a packet or two.

Trials ran side by side with the unchanged build on a busy Xeon, one pair each; alone, a run varies by 20% there.
*Slow* is now 40 players of `kestrel-100` with 12 MiB, and *fast* is 15 of `launch-100`.

| trial | change in CPU | verdict |
| --- | --- | --- |
| acknowledgements ride along (b024820) | slow −3%; fast none | dropped: the library's patch stays a bug fix that can be deleted |
| that, and they may wait 100 ms | slow −5%, for 11% fewer packets | dropped: a lost stamp would be sent again that much later |
| **naps for 1.5 ms of work**, not 0.6 | `launch-100` on the quiet machine: 28.0 to 23.0 with files in memory, and 33.4 to 31.4 on disk; fast −2% | kept. Single runs, and the first pair flatters it |
| **chunks of 25 ms under a configured limit** | slow −7% | kept; Evidence may overdraw by the difference |
| chunks of 20 ms on shaped links | slow −8%, with slower acknowledgements too; score 1.38 to 1.46 | dropped |
| naps of up to 20 ms | slow −17%, likewise; score 1.27 to 1.31, and on shaped links 1.41 to 1.60 | dropped |
| **an acknowledgement for 20 packets, and an echo in 40 ms** | the mesh benchmark, with the longer naps: −4 to −6% | kept. Control's median delay moved by 3 ms at most, either way |
| huge pages for the heap | none, for 3 MiB more | dropped |
| **fat link-time optimisation** | see below | kept: tests use another profile, and `--profile quick` is for daily work |

A longer nap could overflow the socket of a fast download on a fast processor, so it also ends when the socket's
buffer would be a third full.

| CPU-s/GB | before | after |
| --- | --- | --- |
| link-time optimisation alone, side by side: slow | 89, 84, 87 | 80, 76, 77 |
| the same: fast | 22.8, 21.4, 21.9 | 21.1, 20.2, 21.0 |
| that and the naps: `launch-100` on the quiet EPYC, alternating, seeds 1 to 4 | 35.7, 30.2, 30.5, 29.4 | 26.5, 27.6, 26.1, 28.0 |

In the last row every "after" run [waited 8 to 14 s for the disk](one-disk-for-a-hundred.md#the-slow-runs-that-remained), which
costs idle CPU and spoils its score, and naps still assumed a small socket. The final build has not run on that machine.
A release now builds in 273 s there, for 82. On slow links that the kernel shapes, only the optimisation helps.

**What is left.** In the best run, on the EPYC, the workers took 45%: coding 14, copies from the page cache 11,
Ed25519 6 and BLAKE3 6. Each byte meets 96 multiplications (mixing, decoding and four MACs), and a request for
six blocks reads all 32. That alone is 11 CPU-s/GB, so 16 would leave the whole transport 5, where it takes 13.
It would need larger blocks and requests, and bulk data outside QUIC. Neither was tried.
