# Getting the proof out behind its notice

> **Replaced** by [One log of culprits](one-log-of-culprits.md).

## The problem

In 5 of 10,000 [random launches](what-the-simulator-found.md) a suspension lapsed (4b), or its proof was not fetched in 16 intervals (3b).
For each we listed when every peer suspended and expelled the culprit, and then counted what the origin sent.

| what happened | seed | change |
| --- | --- | --- |
| The origin was wiped, or cut off, with the only copy. The other origins had its notice, and were in no hurry to ask | 5003610, 5001450 | It pushes a new proof to them at once |
| Players behind NATs convicted 755 keys of two attackers, who called through a relay and so showed no address | 5001000 | [A wait for each returning key](returning-keys.md) |
| All 25 neighbours asked a slow origin for the same proofs in the same order, and it sent each one 25 times before the next | 5004246 | The rarest goes first, and neighbours pass it on |
| A late page was asked for again every T/6, and sent again. The origin sent 550 messages of pages a second, six keys too late, and 14 blocks in 6 s | 5004246 | No page goes twice on a link within 2T |

The last was a congestion collapse of our own making, and proofs share that lane. The server drops the repeats, since the asker
cannot: at a relay, a follower's second request is what makes it try another parent.

## What failed

**Sending two copies of each proof ahead of the rest** (354dcec) changed nothing. Attackers ask at once, and honest peers wait T/4, so attackers had both.
Of ten runs of five hard seeds, 8 broke 3b with it, 4 with the rarest first, and 2 with no repeated pages as well.

**Letting a suspension lapse only while its own origin is heard,** or after ten minutes, mended 5001450 too. But most peers of a launch never hear most origins, so a false
notice would stand that long. The push leaves a gap of some 30 ms, and we accept that.

## Figures

Launches that broke each promise, on seeds that nobody had run, with signatures faked for speed. The later build also has
[sketches](a-sketch-and-one-chunk.md), [cheaper handshakes](opening-a-link.md) and the wait for returning keys.

| commit | seeds | failed | 3b | 4a | 4b | 4c | 5a | 5e | 5f | 5g |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `5ea43b8`, before | 10,000 from 6,000,000 | 71 | 2 | 43 | 0 | 34 | 1 | 12 | 0 | 0 |
| `4643429`, after | 8,000 from 8,000,000 | 40 | 1 | 22 | 1 | 21 | 0 | 6 | 0 | 2 |

**The aim of no failures has not been met.**

Simulated scores did not move. With the last of these changes and [those for a first route](noticing-a-wrong-clock.md#a-second-round), on seeds 1 and 2:

| | before | after |
| --- | --- | --- |
| `launch-100` | 1.153, 1.148 | 1.150, 1.149 |
| `kestrel-200` | 1.285, 1.283 | 1.268, 1.277 |
| `churn` | 1.309, 1.278 | 1.283, 1.264 |
| `far-few` | 1.442, 1.437 | 1.436, 1.433 |
| `pile-up`, seeds 1 to 7 | 1.125 to 1.169 | 1.098 to 1.199 |

## What remains

- Colluders can be a peer's only route, relay stamps and keep a proof back. The peer takes an origin to be in reach, and the suspension lapses (8001932).
- Many returning attackers can still keep a slow origin's line too full for 3b (6004626).
- Three launches in which players never finished each had one relay uploading a dozen copies or more. In 7002316 the copies and their headers take 332 s of the
  329 allowed. In 6009546 they take 350 s of 278, once the other players have left. In 5007684 they need 78% of the line, and get 69%: that one is ours.
