# Congestion control

> **Partly replaced.** The one pacer stands. [Three controllers and one scheduler](three-controllers.md) changed its timestamps, its windows and the control of the downlink.
>
> [One governor for both directions](one-governor.md) then replaced its estimate of the uplink.

**The problem.** A peer is not told its link's speed. It uploads all the time, in bursts of about
100 ms, to a few of its two dozen neighbours. The uplink must be full, because the score is set by
it, and its queue must be short, because stamps, keys and proofs wait in it, and so does the
household. A controller for each connection sees only a burst now and then, and its round trip
includes the neighbour's own full uplink.

**The choice.** One pacer for the whole host (`crates/net/src/pacer.rs`), at a rate found from
one-way delay (`rate.rs`), with a loose window on each path as a safety net (`window.rs`).

- Every chunk carries its send time. The receiver echoes how much slower it was than the fastest
  recent chunk. The lowest report over all links is our own uplink's queue.
- With a queue, two readings and the bytes sent between them give the capacity. The rate holds the
  queue at 10 ms plus a packet, and [since](where-the-wait-goes.md) at no less than 14 ms. With none, the estimate grows by 2%, 4%, 8% and so on.
- A long queue is believed only from three links that we chose to ask, so a liar or a full downlink
  cannot slow us. A link that alone denies the queue four times running is ignored for 10 s.
- Every 2 s the queue is let run dry, so that a new link does not take it for the base delay.
- A queue that outlasts our backing off is another program's, and becomes the new zero.

## The benchmark

```
cargo run --release -p patchswarm-net --example mesh -- 400/400x1 100/400x3 30/200x9 10/60x4
```

Groups are `UP/DOWNxCOUNT` in Mbit/s, shaped by `tbf` with 100 ms buffers. Each peer serves three
neighbours at a time and changes them every 100 ms. Measuring starts one second after the first
upload. Unlike the protocol, the benchmark has no request window, so fast senders do overflow slow
downlinks, and that sets the 99th percentile of Control delay in every row.

The rivals are noq's stock Cubic and BBR with no pacer, same lanes and acknowledgement settings.
They are in commit 624cdb7 (`PATCHSWARM_STOCK=cubic` or `bbr`), and so is the pacer as measured here.
The three ran side by side, twice, on a shared 32-core machine at a load of 30 to 83: expect noise.
*Used* is the share of the uplink that carried bytes not lost; *ping* is the household's round trip
to the first router. Delays are in ms, median/99th percentile. Two figures are the two runs.

| mesh, and whose uplink | controller | used % | lost % | Control | ping | MB/s in all | CPU-s/GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A, 30 Mbit/s | **pacer** | 99.3, 99.4 | 0.4, 0.4 | 11/106, 10/105 | 8/38, 8/30 | 118.5, 118.4 | 10.8, 11.7 |
| | Cubic | 96.0, 95.6 | 5.8, 6.0 | 57/202, 57/214 | 43/103, 41/102 | 109.1, 109.7 | 11.7, 12.8 |
| | BBR | 72.6, 75.1 | 0.0, 0.0 | 8/200, 9/187 | 1/47, 3/42 | 64.2, 74.5 | 17.6, 17.7 |
| B, 30 Mbit/s | **pacer** | 99.8, 89.5 | 0.0, 0.0 | 23/80, 25/104 | 8/15, 6/28 | 71.5, 57.8 | 18.0, 20.2 |
| | Cubic | 94.8, 92.2 | 5.7, 5.8 | 61/247, 61/249 | 33/102, 23/103 | 66.6, 62.5 | 19.9, 20.1 |
| | BBR | 66.2, 48.5 | 2.3, 1.9 | 22/165, 23/342 | 0/100, 0/100 | 41.9, 31.8 | 30.7, 33.0 |
| C, 30 Mbit/s | **pacer** | 97.7, 98.3 | 0.5, 0.5 | 62/209, 60/157 | 8/53, 7/35 | 49.5, 50.0 | 14.5, 18.2 |
| | Cubic | 61.0, 59.5 | 0.6, 0.5 | 58/157, 58/137 | 0/62, 0/50 | 22.6, 21.9 | 26.6, 32.9 |
| | BBR | 46.8, 66.2 | 14, 21 | 75/364, 79/378 | 0/101, 2/102 | 21.8, 19.6 | 26.2, 33.2 |
| D, 0.5 Mbit/s | **pacer** | 94.6, 95.2 | 3.0, 1.7 | 59/536, 55/248 | 41/173, 39/157 | 4.5, 4.6 | 130, 156 |
| | Cubic | 102, 102 | 21, 25 | 147/4378, 159/5744 | 115/1026, 116/1021 | 4.5, 4.4 | 125, 152 |
| | BBR | 95.4, 94.6 | 38, 36 | 133/6620, 137/6087 | 98/1001, 102/1012 | 3.8, 4.1 | 134, 158 |
| E, 400 Mbit/s | **pacer** | 94.1, 89.9 | 0.0, 0.2 | 27/78, 21/69 | 20/70, 12/60 | 268, 256 | 5.4, 6.5 |
| | Cubic | 92.0, 81.6 | 0.0, 0.4 | 35/99, 26/102 | 35/74, 24/64 | 261, 233 | 5.3, 6.5 |
| | BBR | 50.5, 46.9 | 0.0, 0.1 | 4/284, 5/213 | 0/10, 0/9 | 143, 133 | 6.4, 7.7 |
| F, beside TCP | **pacer** | 12.7, 14.7 | 0.3, 0.2 | 97/107, 92/114 | 95/105, 90/106 | | |
| | Cubic | 71.2, 76.6 | 5.0, 7.5 | 75/295, 88/305 | 71/101, 81/108 | | |
| | BBR | 10.8, 2.4 | 0.4, 0.9 | 90/245, 105/3071 | 76/100, 88/103 | | |

- A: the command above.
- B: `100/400x3 30/200x9 10/60x4 --rtt-ms 40`
- C: `100/400x2 30/200x7 10/60x3 --rtt-ms 150 --loss-percent 0.5`
- D: `10/40x2 2/15x9 0.5/3.75x10 --block-kib 16 --rtt-ms 40 --seconds 12`. Over 100% is an error of
  the count: lost acknowledgements are not all found lost in time.
- E: `400/400x6 --block-kib 256`
- F: `30/200x1 30/200x5 --tcp --seconds 12`, the first peer's uplink.

**Where the pacer loses.**

- It yields to a household's TCP upload, down to a tenth of the link. That is intended.
- On a starved machine a 10 ms queue runs dry where Cubic's full buffer does not: the second run of
  B. Since then, a gap in sending no longer counts against the capacity. With four meshes pinned to
  four busy cores, that took 100 Mbit/s uplinks from 96.0 and 90.4% to 96.2 and 92.6%.
- In D, 210 links start at once and more dials fail: 37 and 24, against Cubic's 7 and 11. The first
  guess of 2 Mbit/s takes a few seconds to come down. With 13 peers at 5 Mbit/s and three at 0.5,
  0 to 3 fail.
- A buffer of 5 ms overflows before its delay shows. Loss then holds the rate: 85% used, 6% lost.
- Two colluding neighbours that deny the queue vouch for each other. Only loss limits us then.
- At 0.5 Mbit/s only two thirds of the uplink is payload; the rest is headers, acknowledgements,
  echoes and Control.

With configured limits and no shaping (`--limits`), uplinks of 10 to 400 Mbit/s ran at 99.4 to 100.0%.
A path with an MTU of 1400 falls back from full packets and ran at 96 to 99.5%. One link alone
moved 289 to 446 MB/s, depending on the machine's load.

## CPU

We expected encryption and copying to dominate. They are a few per cent. The cost is in waking for
each packet, because a shaper splits send batches as a real link does. So the network's thread naps
for 1 to 3 ms when it runs out of work (`nap.rs`). CPU-s/GB on mesh A, both ends, with the kernel's
forwarding and shaping included:

| nap | none | 1 ms | 2 ms | 4 ms | 1 to 3 ms, by load |
| --- | --- | --- | --- | --- | --- |
| shaper passes bursts of 5 ms | 15.9 | 13.2 | 10.6 | 9.0 | 10.7 |
| of 1 ms | 34.5 | 19.3 | 16.4 | 13.9 | 13.9 |
| one link alone, MB/s | 733 | 454 | 302 | 237 | 289 to 446 |

The last column is from later runs. On `launch-100` without attacks, one run each on a busy machine,
naps took the whole product from 31.4 to 26.6 CPU-s/GB; the scores were 1.265 and 1.292.

Naps have since grown to 10 ms; see [cpu-per-gigabyte.md](cpu-per-gigabyte.md).

The aim of 7 for the transport is met at 400 Mbit/s and missed at 30. What is left is small packets:
in that launch one player made about 1,000 send calls a second. The profile is flat: kernel 35%,
noq 18%, libc 8%, tokio 7%, encryption 5%, this crate 2%. Fat link-time optimisation took mesh B, without its delay,
from 14.9 to 13.3 CPU-s/GB and saved 4 MiB, for a build of over four minutes.

## What went wrong on the way

- **One link stuck at 18 Mbit/s.** noq sizes its own pacer's bursts only when the window changes, so
  a large idle window kept the 6 KB bursts of the initial round-trip guess. We now give it a rate.
- **A fast download blocked its own Control for 3.7 s.** Its acknowledgements exceeded the guessed
  rate and ran up a debt. Debt that we cannot pace is now capped.
- **Slow uplinks lost 30% for good.** The estimate was corrected only when the allowance was used in
  full, and windows cut by loss never used it. A long queue now pulls it down regardless.
- **Twenty dials at once** overflowed a slow uplink, since an iroh handshake sends about 7 KB.
  Dials now start three at a time.
- **Peers aborted inside noq 1.6**, a few in each launch. A send batch takes the size of its first
  packet, and a loss probe that repeats ACK_FREQUENCY is written without a check for room.
  `tests/links/lossy.rs` hit it in three runs of four, and in none of 24 with a workaround.
  Both this and a worse one are now [fixed in the library](patching-quic.md).
