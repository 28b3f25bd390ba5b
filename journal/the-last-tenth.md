# Idle uplinks, restarts and far sources

> **Partly replaced.** Its changes to offers and to the windows of links gave way to [Standing credit](standing-credit.md).

## The problem

Launches shaped like Kestrel's scored 1.28 to 1.48, against a target of 1.35. We counted every peer's bytes, second by second, in
simulated parts of `kestrel-10k` (98d2a0d, with a hash in place of signatures). With 500 players:

- Cable uplinks stood idle for 4 to 7% of the time in mid-launch, beyond the pacer's margin.
- Six of the eight slowest players had crashed once or twice.
- The most frequent control message was `ExpectedWait`, sent to every neighbour in a packet of its own.

## What we changed

Figures are of `kestrel-250`, simulated, seeds 1 and 2. It began at 1.341 and 1.320.

**An offer to a tardy neighbour counts for a quarter** (ed74663). A slow uplink has two blocks ahead. It counted on a fresh offer
even to a player whose full downlink lets offers stand, and ran dry waiting. With the next change: 1.318, 1.288. Not counting such
offers at all gave 1.307, 1.295, but lets twenty requests come at once, which is [how a late uplink drowns](many-machines.md#why-the-first-10000-missed).

**The expected wait goes with requests** (the same commit). Alone that gave 1.331, 1.309, and 5% fewer packets.

**A restart keeps unfinished generations** (c3757bb): 1.277, 1.273, and the overhead fell from 0.027 to 0.016. The payloads were on disk all
along; only their coefficients were lost. Each slot now has a label of 40 bytes. Such blocks are never mixed, and only the hash releases
them. Putting them through the MAC would have meant keeping signatures and tickets too, and a snapshot each second would still lose half a
second. We built neither. (Labels [now hold both](bugs/a-restart-freed-a-polluter.md), so that a bad block still convicts.)

**A newcomer goes first** (fc749e8), until it has something to upload. Its first estimates are wild, and a claim of over twice the usual
earns less. The first change had cost `pile-up` 0.04 (1.144 to 1.181, four seeds), and this took it back to 1.146. `kestrel-250` hardly moved.

**Three dials have a window of 8 MiB** (e23f446). They are the first, so they go to origins and seeders. Widening a link when it proves
fast would be neater, but our QUIC can only widen a whole connection, and Control would then wait behind unread blocks on every link.

Simulated, on seeds that we had not used, 11 and 12. The later commit has other changes too.

| | 98d2a0d | fc749e8 |
| --- | --- | --- |
| `kestrel-200` | 1.329, 1.306 | 1.273, 1.261 |
| `churn` | 1.444, 1.482 | 1.290, 1.283 |
| `scarce` | 1.332, 1.312 | 1.258, 1.295 |
| `launch-100` | 1.158, 1.146 | 1.156, 1.137 |
| `ten-colluders` | 1.168, 1.165 | 1.162, 1.166 |
| `few-fast` | 2.12, 2.07 | 2.06, 2.10 |

[Real processes](earlier-measurements.md#idle-uplinks-restarts-and-far-sources) agree when the machine is quiet.

## Why 10,000 are slower than 1,000

**Evidence grows with the attackers, and the patch does not.** With 300 injectors each peer gets about 740 KB of proofs and 600 KB of
notices and lists: 2% of a 64 MiB patch, which adds about 0.03. `kestrel-2500`, which has all 300, scored 1.344 in the simulator at c3757bb,
with an overhead of 0.033. Its real run, on 837b67b, scored 1.404.

## What lost

None of these was committed. `kestrel-250` unless another is named; its runs differ by about 0.015.

| trial | result |
| --- | --- |
| batches of 330 or 500 ms on slow uplinks | no gain, and 0.01 worse |
| 32 or 36 links | no gain; 7% fewer dials, where the flow model had promised a third fewer handshakes |
| dialling four players, not six | 0.015 worse, for a fifth fewer dials |
| a steeper share, a lower least share, more or less favour for full downlinks | no gain |
| trusting a source with 32 blocks at once; finishing a newcomer's first generation first | no gain |
| another curve for the expected wait | a search over 69 launches in a fluid model found under 0.01. Simulated, `waves` gained 0.04, and `steady` and `staggered` lost 0.03 and 0.02 |
| flooding no notices while over eight come in an interval | 0.005 better with 200 injectors, but expulsion took 1.46 intervals for 1.37 |

**Wrong guesses.** We expected most from the curve, since the first arrivals finish at 1.1 and the middle ones at 1.26. But nobody
knows the final wait in time. And our first try at favouring newcomers scored 0.2 worse on `steady`: a peer that had heard no wait named none, so nobody ever did.

## What is left

- `few-fast`, `steady` and `waves` are as they were.
- A newcomer's uplink still idles for two or three seconds, and it dials about 25 times in its first ten.
- `far-few` scores about 1.5 simulated, but 1.7 to 2.4 with real processes. [Why](where-the-wait-goes.md#why-far-few-is-slower-than-simulated).
- Where sources are plentiful, a fast player's bound is under 3 s, and joining takes it to 1.4.
- The flow model has none of these changes, so it errs against us.
