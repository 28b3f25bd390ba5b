# Real lines

Every line in the lab carried 1,500 bytes, in order, behind a plain queue, so no score showed what players meet. A trial of troubles from
other programs' public reports found that a path of 1,492 bytes cost each new link 2 to 5 s, that reordering left a player a fifth of its line,
and that a policer of UDP kept it from TCP.

## The instrument

A group in a scenario now has [a `line`](../scenarios/README.md). The kernel here has no netem, PIE or policer, so the test bed does them in a thread between two
TAP devices. It shares its PIE and its policer with the simulator. The search for a size, the rule for reordering and the race with TCP live in `crates/pacing`, so
the simulator runs the product's own; [its page](../lab/sim/README.md#troubled-lines) says what it only models.

`bench/paths/real_paths.py` draws paths of 8 to 300 Mbit/s and 8 to 200 ms, each with at least one trouble. A player, CUBIC and BBR then fetch 25 s of the
downlink's worth at once, each on a home of its own. A figure below is our wait over the better TCP's, from one run on four cores. Seed 1 was used for tuning.

**The limit.** A full packet carries 1,436 bytes of ours and 1,448 of TCP's, and we also pay for a handshake, coefficients, tags and a synced file. Short paths with nothing
left to gain come out at 1.02 to 1.03. A tunnel adds TCP's own headers to ours, which is 2.6% more. So a policed path is at 1.05 before its race has cost anything.

| | before | after |
| --- | --- | --- |
| seed 1, 24 paths: within 1.05 | 4 | |
| the same: not finished in 75 s | 10 | 0 |
| seed 1, 7 paths that are narrow and not policed | 1.07 to 1.26 | 1.01 to 1.04 |
| seed 1, 4 paths that reorder, with neither | 1.16 to over 2.7 | 0.97 to 1.02 |
| seed 1, 8 policed paths | over 2.6 | 1.06 to 1.41 |
| **seed 2, 30 fresh paths: within 1.05** | | **21**; median 1.029 |
| its 25 paths with no policer | | 21 within 1.05, and the worst 1.07 |
| its 5 policed paths | | 1.055, 1.06, 1.075, and 1.61 and 1.64 at round trips of 150 ms or more |

The target was 1.05 on every path, and it is missed. The seed 1 rows were each measured just after their own change, and seed 2 with the downlink's answer to managed queues as well.

## The size of packets

A link starts at 1,200 bytes, and its first probe tries the most. Halving the rest takes at most three more. A clean link pays for one padded packet, and for 1% more
headers during one round trip.

A path that shrinks used to need three round trips that each ended in a timer, because falling back was costly. Now a wrong fall costs one probe. So three
losses are enough, if no full packet that was sent after them has arrived. An overflowing queue seldom looks like that. The window's one cut is not undone.

**Batches** were first treated only as a shrinking path: used until they failed. The path that drops them went from unfinished to 1.074. Each link lost its first flight, the receiver took that
for a full line, and the rate needed 3 s to recover. So links now begin without batches, and the first probe is one: a full packet and a short one. Each
tells its own story, since a narrow path drops only the first. That path then scored 1.001.

## Reordering

We expected the sender's threshold of three packets to be the whole cause. There were four. These are the seconds for 100 MiB at 100 Mbit/s and 30 ms, with one packet in five
5 ms late and the race switched off:

| what is left out | seconds |
| --- | --- |
| nothing | 9.3 |
| the sender learns lateness | 11.5 |
| the receiver does not count late packets as missed | 11.3 |
| a cut of the window is undone | 9.4 |
| late packets are named in acknowledgements | 9.3 |
| learning and undoing | 56.3 |
| all four | 50.2 |

So undoing gains nothing here beside learning, and nearly everything without it. It stays for lateness that is new. Naming shows no gain on this path. Without it a packet that comes
more than four acknowledgements late may never be named, and is sent again however patient the sender is.

Each packet out of order also drew an acknowledgement at once. On a path that has reordered, those now wait 10 ms. That was not measured by itself.

## A race with TCP

The old rule looked only at links under 1 Mbit/s, timed 24 exchanges by TCP, and closed the link. It asked whether TCP loses packets, which is not the question. These were considered:

| way | verdict |
| --- | --- |
| raise the old rule's limit | Not built. It takes 9 s, and an idle TCP exchange passes any line that is merely full |
| a speed test by TCP | Not built. It wastes the studio's bytes, and anyone could ask for it |
| move the link into a tunnel, and compare | Built. The trial carries real blocks, and the link keeps its place and its requests |

A policer holds down the host and not one link, and in a swarm the links to sources may be nearly idle. So the host is judged, and all its links to sources move together.
A link is believed to miss no more than it brings, and only bytes by TCP can win, so a neighbour cannot cheaply push a player onto TCP.

The first version won most races and still scored 1.04 to 1.32, and lost one that it should have won. TCP hands over packets in order, so its repairs and its slow start show as delay, and
the downlink's controller took that for its own queue. On a path of 282 Mbit/s with 0.2% of loss and reordering:

| a tunnel's waits are | Mbit/s by TCP |
| --- | --- |
| believed | 40 to 65, and the race is lost |
| ignored by the sender's uplink only | 25 to 30, likewise |
| ignored by the receiver's downlink | about 230 |
| excused up to a round trip and 20 ms | about 230, but on another path, of 162 ms, the start took 6 s |

Ignoring them would leave a player on TCP with no measure of its line. So up to 60 ms are excused, and everything in the first 16 round trips. The path went from unfinished to 1.18.
The price is that such a player may keep a queue of that length outside playing mode, which was not measured.

## A whole launch

These are the scores of `real-homes` in the simulator, on seeds that were not used for tuning:

| seed | clean lines | real lines | real, without the one policer |
| --- | --- | --- | --- |
| 11 | 1.262 | 1.322 | 1.266 |
| 12 | 1.257 | 1.302 | 1.271 |
| 13 | 1.219 | 1.263 | 1.219 |

The target was a gap of 0.05, which two of the three meet. Nearly all of the gap is the policed player. It can give others only 5 of its 50 Mbit/s, which is 3% of the launch's uplink,
and the bound does not know that. Before the race with TCP that player never finished.

**On real processes the target is missed on all three seeds,** by gaps of 0.11, 0.07 and 0.07. These launches ran one at a time and by turns, on a 32-core EPYC, at `5397d8c0` with the `quick` profile.
The seeds are fresh. All 39 players saved in each, and no promise broke.

```sh
TMPDIR=/dev/shm target/quick/patchswarm-lab run scenarios/real-homes.toml --net kernel --seed 6701 [--clean-lines]
```

| seed | lines | score | median wait, s | slowest 1%, s | `studio_bill` | cores busy: mean, peak | score of `cable-pie` | of `campus` | of `mobile` | of `dsl` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6701 | clean | 1.237 | 91.0 | 122.2 | 0.451 | 20%, 36% | 1.23 | 1.13 | 1.09 | 1.13 |
| | real | **1.351** | 96.8 | 121.2 | 0.464 | 28%, 60% | 1.30 | 1.26 | 1.17 | 1.13 |
| 6702 | clean | 1.216 | 100.2 | 121.6 | 0.421 | 18%, 34% | 1.17 | 1.17 | 1.19 | 1.13 |
| | real | **1.291** | 106.1 | 123.1 | 0.430 | 26%, 44% | 1.25 | 1.26 | 1.22 | 1.15 |
| 6703 | clean | 1.246 | 88.4 | 121.9 | 0.453 | 17%, 36% | 1.21 | 1.14 | 1.18 | 1.14 |
| | real | **1.313** | 92.4 | 122.4 | 0.463 | 23%, 46% | 1.24 | 1.23 | 1.19 | 1.14 |

The median player waits 4.5 to 6.4% longer on real lines. The slowest 1% wait within 1.5 s of what they do on clean ones, since their own downlinks set that wait. The simulator blames the policed player's lost uplink, but no real run left out the policer to test that.
The four groups shown are not the worst: our script sorted the groups wrongly, so we don't know which one sets the score. In the real run of 6701 the cores waited 111 s in all for the virtual machine's host,
against 26 s or less in the others, so the largest gap may be partly noise.

An earlier attempt ran real lines, clean lines and libtorrent at once, which saturated the cores: it scored 1.84 to 2.02 on either kind of line, and the slowest 1% waited 166 to 174 s against 148 to 159 s with libtorrent, which had no attackers.

The other target was half of libtorrent's wait for the slowest 1%. This launch cannot show that: its slowest lines need 107 s for the patch, which is two thirds of libtorrent's wait.

**A launch without troubles is no slower.** `launch-100 --net kernel` ran in the same way on seeds 6711 to 6713, each build in its own lab. All 95 players saved in each, and no promise broke.
Much besides this page's changes lies between the two builds. The host was busiest in the first pair of runs, so we read no saving of processor time into the 33.3.

| build | score | median wait, s | slowest 1%, s | CPU-seconds a GB | a player's MiB |
| --- | --- | --- | --- | --- | --- |
| `7b128498` | 1.188, 1.228, 1.168 | 41.1, 40.0, 40.1 | 42.2, 43.9, 41.8 | 33.3, 24.5, 24.5 | 51, 49, 50 |
| `b3fd9451` | 1.164, 1.165, 1.160 | 40.5, 40.2, 40.1 | 41.5, 40.9, 40.8 | 25.7, 24.7, 24.3 | 52, 52, 53 |

## What stands in the way

- **A long policed path is found late.** At 162 ms the first flight overflows the policer, and the rate then creeps from 3 to 10 Mbit/s for 5 s with little loss. The race starts after 6 to 8 s, and TCP's
  opening and slow start take 2 s more. Racing on the first lossy span would be quicker, but then UDP's rate is not yet known, and a stray burst of loss would leave a good line on TCP.
- **Short policed paths** are at the tunnel's limit, plus the half second of the race.
- **Four paths with no policer** scored 1.05 to 1.07. The three that reorder gave 0.98 to 1.01 in a second run of the same build, so something strikes only now and then. It is not traced.
  We guessed that late packets still pass for drops while the rate grows, and gave each gap 30 ms before it counted as missed. That scored 0.98 to 1.06 on the same three, so it was not the cause. A like wait has since come in for the sake of managed queues.
- **A race can start behind a very short buffer** that another download keeps full. Links that open behind that queue take it for the path's own delay, so it reads as a policer. With 15 ms of buffer TCP lost the race. With 5 ms
  it sometimes won, and a server's BBR then made a game lose 15% of its packets. The verdict cannot tell a rate that was taken from the household from one that was idle.
