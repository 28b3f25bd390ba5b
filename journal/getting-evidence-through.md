# Getting evidence through a slow relay

> **Replaced** by [One log of culprits](one-log-of-culprits.md) and [One loop that dials](one-dial-loop.md).

## The problem

About 2.3% of [the random launches](what-the-simulator-found.md) expelled or refused late, and two rounds of local fixes had not moved that.
We had put it down to paths that nobody had dialled, and to links too slow for the evidence. This time we traced some forty failures message
by message, and counted what each peer on the path was sending:

```sh
patchswarm-lab sim --random 1 --seed 463 --trace relay2-0
```

Mostly the link was fast enough, and **we were filling it ourselves**. The control lane has strict priority, so whatever goes wrong there
starves suspects and proofs without any sign of it in the record.

| what the trace showed | seed | change |
| --- | --- | --- |
| Seals went round loops among peers at one distance, each return starting the next batch: 270 stamps sent by one player in 2.7 s | 2749 | Followers' seals go only to a neighbour that is nearer than the relay. A busy player answers each seal once, not once for each origin |
| A relay passed on every victim's suspect against the same signer | 463 | One case for each signer. `Holding` tells neighbours, and also acknowledges a suspect, which clocks the next |
| The one proof that the origin needed shared an uplink with twenty copies for followers | 1034 | Three classes: towards an origin, not yet named, named |
| 49 proofs were fetched for 13 culprits, each late one being asked for again | 346 | The wait grows with our own downlink's queue, and no proof goes twice on a link |
| Seven liars claimed a proof, and the honest claimant was asked last | 383 | Those who owe least are asked first, and the number asked doubles |
| Parents relayed stamps and kept back notices | 261 | Four short notices an interval go to every neighbour, and `AskNotices` gets the rest from whoever shuts out more peers |
| Suspects went to those who claimed most, which is the colluders | 880 | Neighbours that have brought true evidence come first. A player cannot claim a seeder's distance |
| Every victim sent its block to one slow origin at once | 183 | A holder that has always helped is tried first |
| The only relay was full | 534, 942 | Sixteen more places for peers that no origin answers |
| Such a peer looked for a better route only when stamps failed, and colluders kept them coming | 26, 261 | It goes round all its contacts beforehand, 12 an interval, and keeps asking whom its neighbours have met |
| A relay came back to 30 proofs, and spent its first second on blocks | 372 | It asks for none while it carries a backlog, and nobody does while the downlink's queue is over 120 ms |
| Callers' handshakes kept the control lane waiting for ever | 2852 | A caller is answered only when Control could follow. The real transport had this flaw too |
| A newcomer to an open patch was barred for answering a call before it had its ticket | 887 | It hangs up instead |
| A neighbour that was only cut off was barred as stalled | 958 | Silence costs the link, but brings no bar |
| A suspension lapsed while the proof was across a partition | 654 | Only time with an origin in reach counts |
| A thawed peer sealed again only after a whole interval | 112 | A neighbour's clock that leaps ahead brings a seal at once |

Also, a thawed origin got right clocks refused for 0.3 s. Nothing that befalls a peer can set an origin's time *back*, so a peer that sees this
tells the origin its own time and waits half an interval. Three simulated runs of `bad-origins` had 41 such refusals before, and one after.

## Figures

| build | launches | failed |
| --- | --- | --- |
| `76abcf0`, before | 1,500 | 41 |
| cases, notices and the round of contacts | 2,000 | 30 |
| and more places, with attackers not yet claiming them | 3,000 | 44 |
| and paced handshakes | 3,000 | 34 |
| and no loops (`837b67b`) | 1,000 | 6 |

**Those are seeds that we worked on, and they flatter the gain.** [An independent check](an-independent-check.md) ran 1,600 fresh ones: 27 failed
before and 23 after, with more players that never saved (11, for 1). It traced two causes, and with those mended 20 fail and one player never saves:

- A cut-off peer now keeps asking for addresses, and its book dropped the most-tried entry. So one attacker could push out every true contact.
  Hearsay goes first now.
- Attackers with fresh keys always went ahead of an honest supplier that had once been late. While bad blocks are coming, an offer that has stood
  for eight intervals goes first.

[The last run of 10,000](what-the-simulator-found.md) is the larger sample.

Ordinary launches did not pay for it. Simulated scores on seeds 1 to 3, just before and after the largest step:

| | before | after |
| --- | --- | --- |
| `launch-100` | 1.153, 1.159, 1.171 | 1.147, 1.145, 1.143 |
| `ten-colluders` | 1.163, 1.160, 1.158 | 1.164, 1.164, 1.161 |
| `kestrel-200` | 1.323, 1.309, 1.302 | 1.312, 1.321, 1.295 |

## What failed, and wrong guesses

- **Dialling harder made things worse at first.** A silent link was dialled again every half interval. A busy relay's status came late, so
  thirty neighbours dialled it, and it never spoke again (seed 2852: 156 s). A link is now left alone for its first two intervals.
- **We took the failures for near misses,** and tuned ten constants against a deadline of 1.6 intervals. It hardly mattered: 22 of 1,200
  failed, and 21 to 32 with the seven settings that we got through. The failures were collapses, each with a cause of its own.
- **Pushing every proof up** from whoever had it gave a slow origin 58 proofs for two culprits. Only a peer that built a proof, or has it from
  further out, pushes it.
- **A first version of the notice feed** sent the same ones again whenever it skipped one. Its unit test found that; no launch had.
- **Passing on a given seed meant little.** Any change reshuffles a launch, and a few of the first 400 sat on the edge. So we also ran those
  400 with other random streams for the peers, and worked on every seed that failed under any. Seed 373 still failed under about one in four, and 183 and 372 under one in twelve.

[Built later](a-sketch-and-one-chunk.md), in another form: a suspect that is a few hundred bytes of chunk fingerprints, for which a holder sends back the true column. It would help where
seven colluders' blocks must cross one slow link, but takes two more trips, and relays could no longer check a suspect before passing it on.
