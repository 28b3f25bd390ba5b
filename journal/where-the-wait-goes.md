# Where the wait goes

## The problem

`ten-colluders` scored 1.17 simulated, where ideal sharing scores 1.03. We took the gap apart from the peers' records (1569cca, seed 1).

| part | factor | can it go? |
| --- | --- | --- |
| packet headers, 76 to 80 bytes in 1,514 | 1.056 | no: the bound ignores them |
| blocks' signatures and coefficients | 1.005 | hardly |
| uplinks carry blocks for 97% of their rate | 1.03 | with real processes it was 94 to 95% |
| blocks to attackers before they are expelled | 1.01 | no |
| a newcomer has nothing to upload | about 1.03 | in part |
| players finish unevenly | about 1.03 | in part |
| the last key, decoding, hashing and saving | under 1.002 | but see below |

So no part is large, and 1.10 is about the least that this design could score. Other shapes have large parts:

- **The last key.** With 5 s keys and a wait of 29 s, players had every block and then waited up to 3.6 s. More than a tenth of the
  patch had come since the last key, which was the limit for the hash.
- **The start.** A player's uplink loses 0.9 s simulated, 1.5 to 1.8 s with real processes, and 2.6 to 3.0 s at 80 ms.
- **The disk.** In `pile-up` on one ext4 disk, players waited 4 to 6 s for the sync after their last block.

## Why `far-few` is slower than simulated

A simulated sender knows its speed. A real one started at 2 Mbit/s, and at 120 ms the origin lost 2.8 s and the seeder 4.0 s
finding 1,000. The bound is about 6 s. That run scored 1.55, against 1.45 simulated; others alone scored 1.7 to 1.9.
The rest, up to 2.4, was probably processor time: those runs shared the machine with `pile-up`, and a run alone scored 2.7 while the host withheld cores.
`wide-area` scored 1.22 on ten cores and 1.56 on five. So delay itself costs a launch about a second and a half, once.

## What we changed

Commits dc765c7 and e0c4d70. [The figures](earlier-measurements.md#late-wake-ups-last-keys-and-players-who-stay) suggest a gain of 0.02 in
`launch-100` and about 0.1 with long keys, and none that is clear in the other scores.

**The last blocks are decoded as they come,** once the download should end before the next key, if they are at most a third of the patch.
The limit gives the gain: simulated, `long-keys` went from 1.33 to 1.24. Decoding early gives none there, and is for the disk: `pile-up`
waited 4.1 s for it and not 5.9, in one run each that had other changes too. The price is the MAC's share, which falls from 0.97 to 0.96, and to 0.82 in `long-keys`.

**Players who will stay are served more nearly in their order of arrival.** Finishing early costs the swarm an uplink only if the
player then leaves, and each knows its own `--linger`. Simulated, `waves` gained 0.05. The same curve for all, with steeper shares, cost a small Kestrel launch 0.03.

**The pacer saves up 25 ms, not 10, and holds a queue of 14 ms, not 10.** The thread naps for 10 ms, so any late wake-up left the link idle.
The downlink's target rose by the same 4 ms. Uplinks of 3 Mbit/s or less hold the queue that they did. With a queue of 20 ms, players in `launch-100` filled
99% of their uplinks, against 96%, but the estimator's tests allow no mean over 20 ms, and it swings by 5 ms on long paths. Scaling its thresholds with
the target also made it unstable at 3 Mbit/s, so they now rest on the noise alone.

**Origins and seeders start at 25 Mbit/s.**

Of 10,000 random launches, 42 failed before and 49 after: 14 newly, and 7 no longer. Any change reshuffles them, and chance gives so
uneven a split one time in five. But the longer queue does delay evidence by 4 ms a hop, so we cannot rule out a small rise.

## What lost

None of these was kept in a commit. Simulated, on two or three seeds, unless it says otherwise.

| trial | result |
| --- | --- |
| shares that rise with the 50th power of the lag, from 1/32 to 16; claims five times as often; 17 links at least | no gain on five scenarios |
| a largest share of 8 | up to 0.01, and a lying leech gets twice as much |
| hashing a newcomer's first eight generations; announcing ranks four times as soon | no gain |
| every slow start steeper: the pacer by 4, windows by 3 | real, one run each: 0.08 to 0.11 worse in three short launches. The overhead about doubled |
| a source that starts at 100 Mbit/s, with steeper windows | real, one run: `far-few` 1.46 for 1.58. Too much for a seeder at home |
| a source that offers for 25 Mbit/s from the start | `lone` 0.05 better, but it drowns a slow source, as five tests showed |
| a queue of 25 ms, naps of 15 ms and larger batches | real, one run each: 0.01 to 0.03 worse than 20 ms, for 0 to 12% less CPU |
| a downlink target of 20 ms; of 50 ms with larger batches | `kestrel-100` 0.17 worse; `launch-100` 0.12 worse |

**Wrong guesses.** The slowest players have the fewest links, so we expected steeper shares to even them out. But the uplinks are full until
the last seconds, and a perfect finish would gain under 3%. We also blamed the pacer for a player's slow start. Its estimate ran ahead of
what the player had to send.

## What is left

- **Behind symmetric NATs,** where all other players are behind cones, only sources can be reached directly. With a fifth of the players so, a real
  launch scored 1.63. The simulator lets such pairs meet, and scored 1.21.
- A wiped player forgets how long it has waited, and goes last: 1.44 against 1.20.
- A patch that takes only three or four key intervals scores 1.8 to 2.0, and `few-fast` is as it was.
- CPU for each gigabyte is as it was.
