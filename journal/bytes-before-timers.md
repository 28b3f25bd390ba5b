# Bytes before timers

> [A later page](seeders-before-crowds.md) mends `slow-last`, and tries most of what is left here.

A review of the design traced 15 late expulsions. In most, our own dials, copies of proofs and whole blocks had filled one slow peer. This page has what was mended, and what is left.
All launches are simulated, and `T` is the key interval. **Single causes are mended, but fresh launches fail as often as before, and `slow-last` has got worse.**

## How to tell an old bug from a new one

Any change to the protocol reshuffles every launch. `--salt` changes the nodes' dice and keeps the plan, so run a launch that has turned red with `--salts 16`, before the change and after it.
A higher rate condemns the change, and an equal one shows an older bug. Two tests turned red here, and each led to a mend: [of the change](bugs/a-full-slow-uplink-begins-no-handshake.md), and [of an older rule](bugs/sparing-far-players-left-the-work-to-seeders.md).

The small launches are not enough. The room for handshakes passed them all, and [took](bugs/room-for-handshakes-slows-a-slow-witness.md) `slow-last` from under 2 `T` to between 2.9 and 3.7. So also run `sim scenarios/slow-last.toml --engine messages --until 40` on several seeds.

## Each step

The table has the launches that broke 4a or 4c. The first set is 14 plans that were known to fail, under three salts each. The second is 579 other harsh launches from seed 81000000 on. All were cut short.

| rules | of 42 | of 579 |
| --- | --- | --- |
| `fea3be8c`, by the review | 36 | 11 |
| [whole keys](bugs/a-short-id-could-shut-out-an-honest-peer.md) | 35 | 9 |
| and [a short first call](bugs/dead-dials-filled-a-slow-uplink.md) | 28 | 10 |
| and room for all peers' handshakes | 24 | 10 |
| and [no debt of dials](bugs/calm-dials-held-up-the-search-for-a-route.md), and [the informant first](bugs/a-proof-was-asked-of-all-but-the-informant.md) | 29 | 8 |
| room only for sources' answers, which is not in the product | 28 | not run |

Differences of five in the first set are within the noise. These trials were not kept. Each ran on an earlier form of the room for handshakes, which had 29.

| trial | of 42 | why it is not in |
| --- | --- | --- |
| A forwarder relays the sketch to an origin, or else to three nearer neighbours | 20 | It cannot check a sketch, so each link needs a share. It must check an excerpt, or the holder blames it. |
| No blocks are asked for until the first stamp, or `3T` | 22 | The studio's share in `lab/sim/tests/bill.rs` rose from 23% to 25%, before the mend of sparing. |
| both | 18 | |

Asking last those holders whose audits had led nowhere changed nothing.

## Before and after

| launches | before | after |
| --- | --- | --- |
| 3,000 from seed 77000000 | 22 fail: 6 on expulsion, 15 on clocks, and 1 on 5a | 23 fail: 7 on expulsion, and 16 on clocks |
| the two that are newly late, 77001243 and 77002397, of 16 salts | 9 and 4 | 7 and 9 |
| 77001178, of 16 salts | 16 late, and 12 on clocks | none late, and 11 on clocks |
| 120 with `--long-list` from seed 5000 | not run | 4 fail: 5049, 5066, 5075 and 5081 |
| `slow-last`, seeds 1 to 3, cut short | 1.54, 1.92 and 1.87 `T`, by the review | **3.09, 3.72 and 2.92** |

## What is left

| cause | seeds | to try |
| --- | --- | --- |
| Slow players open more links than their lines carry | `slow-last` | Begin here: mend the audits below, and then keep the room for handshakes to sources. |
| Whole blocks wander among forwarders | 77000161, 78000015, 78002232, 78004693 | Relay the sketch. |
| A proof waits behind its own copies | 77002227, 78000141, 78004072 | One paced outbox for evidence, which drops what a log has overtaken. |
| A bridge starts cold, on a line that is full of blocks | 77001680, 78004259 | No blocks before the first stamp. |
| Audits go to liars first | 77000806; 236 under about one salt in 16 | Ask each new holder at once. |
| The word outruns the proof | 77001249 | Send the proof with the word while culprits are few. |
| not traced | 77001243, 77002397 | |

Dials are not yet held to a share of the line, and all parts of a node still draw from one random stream. The launches that fail on clocks are not traced.
None of this has run on `kestrel-25k`, or on `kestrel-1k` with real processes.
