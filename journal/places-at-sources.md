# Waits and news of culprits, with too few places at the sources

This adds to [One loop that dials](one-dial-loop.md) and [One log of culprits](one-log-of-culprits.md). All figures are simulated, and each is one run.

## The problem

`scenarios/slow-last.toml` has 2,400 players, 1,536 places at its seeders, and two origins of 20 Mbit/s. About 250 tickets are convicted within ten seconds.
On seed 1 it scored 2.15, where equal sharing scores 1.33, and it expelled after 2.7 intervals. We counted each peer's links and blocks in every ten seconds of its record,
and the bytes of each kind of message that the origins sent. There were four causes, and only the first was the one that we had guessed.

1. **Players stopped calling.** Each refusal by a seeder doubled a pause, up to 64 intervals, and nothing shortened it. Once the fast players had left, the seeders
   were mostly idle, while 40 to 50% of the slow players had none and lived on each other's uplinks. One fibre player got next to nothing for a minute.
2. **An origin's control lane was full of news.** It pushed two logs to 256 neighbours up to 16 times a second. A handshake starts only when that lane has room, so
   players who came during the convictions waited up to 8.7 s for their first link. All the late peers of seed 1 that we looked at were such newcomers.
3. **Then its evidence lane was full.** With that mended, each of the origin's players still took the logs, several proofs and its tag pages from it. Logs were half of the line.
   Pages came after 3 to 8 s, so players asked each other for them, and audited. That filled the slow uplinks, and a slow witness's proof took 3.3 s to reach an origin.
4. **A newcomer could find everyone full.** Behind a symmetric NAT most dials to players fail. One had no neighbour for 8.3 s, though all ten sources had answered it.

## What we changed

[The policy](../docs/hacking.md#where-the-policies-are) has the rules. None rests on anything new that a peer says of itself, and the chooser of requests is untouched.

| change | what it gained |
| --- | --- |
| The pause between calls to seeders is at most a sixteenth of the wait so far | In the small launch below, 2.01 to 1.69. The slow players' longest wait fell from 151 s to 110. |
| Those who are behind call more often | There, 1.69 to 1.62 on seed 1, and 1.91 to 1.67 on seed 2. |
| News of a log takes an eighth of the uplink | A newcomer's first link came within 0.8 s, not 8.7. Expulsion still took 2.5 to 2.7 intervals, on seeds 2 and 3. |
| A growing page is asked for once at a time | Logs took 149 MB, not 175, on seed 3. Expulsion was no quicker: 2.57. |
| An origin keeps a player for each 250 kbit/s | With it, seed 3 had one late peer, not 1,800. With a fixed 96 places and without the last row, seed 2 took 1.73 intervals, not 2.65. |
| A newcomer with no neighbour says that it is isolated | That one peer was cause 4. We did not measure this alone. |

The first two rows are of a trial whose formula differed a little from the final one. The small launch is `slow-last` with an eighth of its players, of its seeders' uplinks and of its sources' places, and origins of 4 Mbit/s.
It takes a minute and a half, but needs the places changed in the code. Launches small enough for a test did not show the fault reliably, so `crates/protocol/tests/rules/full_sources.rs` tests each rule by itself.

## The result

Seeds 1 to 3 served for tuning, and these are fresh.

| seed | score | over equal sharing's | 99th percentile of waits, s | slowest expulsion, in intervals | promises |
| --- | --- | --- | --- | --- | --- |
| 1, before | 2.15 | 1.62 | 157 | 2.68 | 4a and 4c broken |
| 11 | 1.67 | 1.24 | 109 | 1.55 | all held |
| 12 | 1.74 | 1.30 | 110 | **2.08** | **4a and 4c broken**, for one culprit |
| 13 | 1.67 | 1.25 | 110 | 1.69 | all held |

In seed 12 that culprit's first proof came 3.9 s after its block had failed, and took 3.2 s more to reach the last peer. We have not traced why. There was no time for more seeds.

| elsewhere | before | after |
| --- | --- | --- |
| `mass-conviction`, slowest expulsion, with the two rules on logs off and on | 0.67 | **0.79** |
| `launch-100`, score on seed 11 | 1.163 | 1.170 |
| `home-networks` | 1.627 | 1.675 |
| `uneven-lines` | 1.660 | 1.649 |

The last three compare with `1607d67b`, so other changes have reshuffled them too. Every promise held in these, and in the 400 stress launches of the tests.
`kestrel-real`, `stampede-culprits` and a sweep of fresh stress launches have not been run. `stampede-culprits` matters most, since it has over 256 peers and slow origins.

## What failed

- **Dialling more players while behind.** It raised the median a little, and did nothing for the tail. A symmetric NAT has room for about ten scans in 30 s, whatever the player wants.
- **Holding the slow players back** (a least slack of 1.1, not 0.6) left the fast players' median where it was.
- **Wrong guess:** we took the seeders' bulk fetching of proofs for what held up the pages. It was a seventh of the origins' proofs.
- Two mends for [stress seed 92000117](bugs/some-stress-launches-expel-late.md), where chatter and six copies of one suspect overflow the only bridge to an origin, were dropped. Taking saved credit from a neighbour that only offers proofs never acted, since the framer stays within its bucket.
  Putting an accusation to nearer neighbours first gave 3.8 intervals for 4.0.

## What is left

- **Promise 4 still has no slack here,** as seed 12 shows.
- **The aim of 1.15 times equal sharing, about 1.54, is missed.** The median fast player already scores 1.51, so evening out the waits can hardly meet it. In the small launch the fast uplinks carry about 83% of their rate in blocks,
  and about half of it in a player's first four seconds. Equal sharing pays for neither.
- A player behind a symmetric NAT with poor neighbours can still wait 48 to 60 s, against a median of 33.
- A place changes hands only when its holder leaves or is outranked. While slow players want more places than there are, some have four and others none.
- Slow players fill only 73% of their downlinks with blocks, even beside idle seeders.
- The flow model still has the old pause, and no limit on an origin's players.
