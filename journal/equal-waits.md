# Equal waits, leeches and fast uplinks

> **Partly replaced.** [Fair waits](fair-waits.md) changed the forecast, and when slow downlinks go first.

## The problem

`kestrel-200` scored 1.40 in the simulator where `launch-100` scored 1.15. We counted every byte on every
uplink (commit 76abcf0, seed 1, percent of the uplinks that were running):

| blocks to honest players, with headers | to attackers | control | acknowledgements | handshakes | evidence and tags | idle |
| --- | --- | --- | --- | --- | --- | --- |
| 81.4 | 4.8 | 1.2 | 1.2 | 1.1 | 0.3 | 10.0 |

Most of the idle time is the last seconds, and 2 points are the pacer's margin. Each point lost adds about 1.6% to
the wait. And the waits were uneven: in `kestrel-100` the first to come waited 92 s, and those 20 s later 120 s.

## What we changed

Commits f681f18, 03ad0bf, 27d24de and 5ec909b.

- **Leeches go last** (`accounts.rs`). A player that needs blocks expects one for every 32 that a neighbour takes, and
  remembers it across links. A claim of over twice the usual wait earns less, not more. A batch is paid for ahead.
- **Lists that come to nothing cost the link** (`node/noise.rs`). They were half of a flooder's overhead.
- **The expected wait** (`lag.rs`) gives a newcomer a short start, and favours early arrivals less. With long key
  intervals it is repeated between statuses.
- **Degree follows the uplink.** A player that uploads *n* times what it downloads wants 5*n* takers. Four players with
  200 Mbit/s among 66 slow ones had used under a third of it: a neighbour takes each block only once.
- **A newcomer no longer dials as if it were cut off.** Sent on by a full origin, it made some 25 handshakes in 3 s. Our first
  commit added to that, and two slow players in `kestrel-1k` then missed the deadline for catching up on proofs.

Simulated scores, seeds 1 and 2, with a hash in place of signatures to save time. The later commit has other changes too.

| scenario | 76abcf0 | e594969 |
| --- | --- | --- |
| `kestrel-100` | 1.39, 1.40 | 1.33, 1.33 |
| `kestrel-200` | 1.40, 1.38 | 1.33, 1.32 |
| the same with `kestrel-10k`'s patch, keys and times | 1.39, 1.36 | 1.32, 1.32 |
| `kestrel-1k`, seed 1 (after: 5ec909b) | 1.42 | 1.34 |
| `launch-100` | 1.15, 1.15 | 1.16, 1.16 |
| with `flood` for `corrupt` | 1.46, 1.47 | 1.22, 1.22 |
| with `withhold`; with `rejoin` | 1.16, 1.17; 1.19, 1.20 | 1.17, 1.16; 1.21, 1.21 |
| with 150 ms and 0.5% loss; with 5 s keys | 1.25, 1.27; 1.24, 1.24 | 1.25, 1.25; 1.24, 1.24 |
| `launch-100-crash` | 1.17, 1.19 | 1.17, 1.18 |
| `ten-colluders` | 1.18, 1.17 | 1.17, 1.17 |
| `scarce` | 1.38, 1.41 | 1.32, 1.33 |
| `staggered` | 1.29, 1.27 | 1.26, 1.23 |
| `few-fast` | 1.93, 3.08 | 1.61, 2.21 |
| `steady` | 1.48, 1.41 | 1.43, **1.51** |
| `pile-up` | 1.14, 1.14 | **1.15, 1.17** |
| `waves` | 1.28, 1.29 | **1.34, 1.35** |

The median player of `launch-100` and `ten-colluders` now waits 2 to 3% longer, for nothing there.

## Real processes

The same two commits by turns, `--net kernel`, seeds 1 to 3, on an idle machine of 32 cores. Every promise held.

| | 76abcf0 | e594969 |
| --- | --- | --- |
| `launch-100` | 1.20, 1.37\*, 1.18 | 1.38\*, 1.51\*, 1.16 |
| with `flood` | 1.41, 1.44, 1.52\* | 1.16, 1.18, 1.60\* |
| its overhead | 4.1 to 4.5% | 0.6 to 0.9% |

A star marks the runs in which a player took over 52 MiB, the sign of [the slow runs](earlier-measurements.md#the-misses) that we put down
to the one disk. We did not watch the disk. The later commit had three such runs of six and the earlier two, so **these runs
cannot show that `launch-100` is no worse**. The others show the gain against flooders.

**The gain in `kestrel-100` is not confirmed.** Side by side on four cores each of a busy machine, 76abcf0 scored 1.51
and 5ec909b 1.53. Players' uplinks were some 70% full in both, against over 80% in the simulator. On three cores 5ec909b scored 1.84.

## What lost

- **A perfect schedule buys little.** In a fluid model of `kestrel-200` at 90% efficiency, our rule scores 1.24, and one that is
  told the final wait 1.20. Serving strictly by arrival is worse (1.30), since those who finish early leave with their
  uplinks. No curve wins everywhere: what helps `staggered` hurts `waves`.
- **A slower window, and batches of at most 80 ms of the downlink** (in 27d24de, removed in e594969). `kestrel-100` gained 0.01 and
  `pile-up` lost 0.03. With real processes it scored 1.50 against 1.48 without, and halved a seeder's batches.
- These were tried and never committed:
  - Priority for players with idle uplinks. They finish sooner and leave: `few-fast` went from 1.55, 2.20 to 2.17, 2.06.
  - Finishing a newcomer's first generations before all else, and hashing five of them: no gain.
  - Hashing the last 8% of a download as it comes: 1% better with a thin origin, and fewer blocks by the MAC.
  - Twice the sender's backlog, twice the downlink's queue, 32 or 40 links, shares from 1/32 to 16: no better, or worse.

We had guessed that waiting for the first key was a large loss. It is 0.6 s in `launch-100`, and about 2 s in `kestrel-100`.

## What is left

- **A leech that claims a plausible wait** still gets four shares of every seeder, which can expect nothing back. Five scored 1.28 and 1.29
  (5ec909b, a claim of 50 s). One that also uploads a block in 32 keeps its share at players too. We did not run that one.
- `few-fast` is far from its bound, which lets those with slow downlinks wait longer than the rest. We aim at equal waits.
- A crash lost every unfinished generation: 16% of all blocks, with each player crashing every 12 s. And a link carried at most 1 MiB
  a round trip, so one player 80 ms from a lone origin got 100 Mbit/s of its 400. [Both are mended since](the-last-tenth.md).
