# What the random launches found

The generator (`lab/sim/src/random`) was written before the first run. Its one change since is [a deadline that no uplink could meet](everyone-finishes.md). Seeds replay
only on the commit that they were run on.

| commit | launches | failed | broke promise 1, 2 or 3 |
| --- | --- | --- | --- |
| `ed778b5`, before the checker counted suspensions | 300 | 39 | 2, both a blind spot of the checker's in 3b |
| `7c413f6` | 10,000 | 313 | none |
| `e4fc6f4` | 400 | 10 | none |
| `f02a642`, with a stricter checker | 10,000 | 234 | 5 under 3b: a true culprit stayed suspended for over 16 intervals before its proof was fetched |
| `70619e9`, after [the work on evidence](getting-evidence-through.md) | 10,000 | 117 | 7 under 3b |
| `d0abf4b` | 10,000 | 121 | 5 under 3b |
| `5ea43b8`, fresh seeds from 5,000,000, and [one impossible path excused](the-last-percent.md#the-checker-asked-for-one-impossible-thing) | 10,000 | 87 | 3 under 3b |
| `690c2a8`, fresh seeds from 9,000,000, with the same checker and [handshakes charged as measured](opening-a-link.md) | 10,000 | 39 | 1 under 3b |

The first 10,000 took 156 minutes of processor time. Each attack was in about 1,100 of them and each fault in at least
2,500. Honest peers received 323,193 bad blocks and passed none on, and none was expelled. Of 142,877 scored players,
142,788 saved. In the second, 415,675 bad blocks were received and none passed on, nobody honest was expelled, and 142,826 saved.
Launches there broke 4a (129), 4c (115), 5e (56), 5a (8), 4b (6), 3b (5), 5f (3) and 5g (2).

On `d0abf4b`, launches broke 4a (57), 4c (53), 5e (31), 5a (11), 3b (5), 5f (3) and 4b (2). We had worked on seeds below 3,000; of the other 7,000, 1.4% failed.

On `5ea43b8`, on seeds that nobody had run, 290,704 bad blocks were received and none passed on, nobody honest was expelled, and 143,132 of 143,144 saved. Launches broke 4a (45), 4c (36),
5e (13), 3b (3), 4b (2), 5a, 5f and 5g (one each). Part of that fall is the checker's.

In the last, 273,909 bad blocks were received and none passed on, nobody honest was expelled, and 142,958 of 142,973 saved. Launches broke 4a (19), 4c (19), 5e (10), 3b, 5a and 5g (one each).
**So 0.4% fail, and the aim of no failures has not been met.** Runs of 8,000 and 10,000 on builds just before it, with faked signatures, gave 0.42% to 0.53%, so this one may be a little lucky.
The fifteen players who never saved (seed 9004430) each needed a copy from one relay, which takes 145 of their 181 s at its full line rate; they had over three quarters.

Traces of [earlier builds](a-sketch-and-one-chunk.md) show three causes for the rest. The only honest path runs through a peer whose address nobody on the other side has. Or many culprits' whole
blocks must cross one slow relay that lacks their generation. Or a path returns, and its handshakes, first stamp and tag page use up most of an interval of half a second.
Two more look like real faults, and are not mended: colluders that relay stamps and keep back a proof until its suspension lapses (seed 8001932 on `4643429`, inferred from the records),
and a third origin that is never asked while two disagree on the time (8002361).
The attacks `nag`, `squat`, `tease` and `pad` came later than the generator, and are drawn only with `--attacks`.

## Mended in the protocol

| what happened | cause | change |
| --- | --- | --- |
| Every launch broke 2a | A seeder hashed a generation inside its first mix, and recorded nothing | It records `whole` first |
| A thawed peer went unrefused | It skipped a round of seals, and readings from before the freeze acquitted it | A key that comes unsealed brings a seal at once; a leap in an origin's time makes older readings lapse |
| A refusal ended with the clock still wrong | A stamp that was held up allows almost any clock | While refused, a wide reading is cut down to the earlier ones that it overlaps |
| A clock was refused as it was put right | The step was judged by a reading from before a freeze | After a step, only a new stamp refuses |
| Right origins doubted themselves (23 of the first 300) | Any three players outvoted one | Another origin, or most seeders, outweigh players; doubt is its own event |
| A newcomer waited 3 s for the third origin | Redials of two dead ones counted as hopeful | After a quarter of an interval it dials them all |
| Peers found their way back slowly | They waited on a frozen clock, or spent their dials on fresh hearsay | Unanswered seals or cases start a search, former parents and first-hand contacts first |
| A time liar stayed a parent beside a live origin | An origin that had paused once was ranked last | It is forgiven as soon as it speaks |
| Links were replaced over and over after a cut | All the dials made during it got through at once | A caller drops the repeats |
| Players behind a slow relay starved | True proofs against rejoining attackers went ahead of all blocks | Proofs get half of an uplink, after a burst |
| Suspects clogged a slow uplink | Each went to two neighbours, again every quarter of an interval | An origin alone at first; longer pauses when many are open |

**Two changes that made things worse.** At first any jump in an origin's time made the other readings lapse. An origin
that had itself been frozen then got right clocks refused (seeds 191, 213 and 290), so only a leap forward counts.
And with the harder search in place (`e867819`), five of `kestrel-1k`'s 0.5 Mbit/s players spent the whole launch
making and losing links, and never saved. No random launch had shown it: they are too small to have so many to dial.
`d43f6e5` paces dials by how handshakes fare, and the next run saved everyone.

**A second round, on 2,400 seeds.** Witnesses keep their evidence until the proof is in hand (an origin had died with the only
copy), origins pass notices to each other, a missing tag page is asked of anyone with a route, dead dials are given up sooner,
and a dial that gets through ends the others to that peer. Each mended the launch that showed it. The rate stayed between 2% and
3%, since other launches on the edge then fell over it. Three more changes were tried and dropped: a shorter bar for a first
stall and suspensions that outlast an outage, which both contradicted the rules' tests, and sending a new follower only the
latest notices, which changed nothing.

One launch (seed 569) seemed to break 2d. The block had arrived before a freeze, but its age was recorded by the frozen clock.
Ages now come from the record's own clock.

## The test that was skipped

`random_launches_keep_every_promise` runs the first 400 seeds, and for a while seven or eight of them were late. We tried to hold launches to the
deadlines only within stated conditions: 5% attackers, scarce tickets, and 2 s keys behind relays (commit 5867e17).
[An independent check](an-independent-check.md) rejected the change, rightly: the conditions were written after the failures, and left
125 injectors where there had been 2,280. It was reverted, and the test was marked `ignore`, which was no better.

[The protocol was then mended](getting-evidence-through.md). The test runs again, with the same seeds, generator and checker, and passes.

## Changed in the checker

- Origins are no longer held to a refusal of their own. A right clock's refusal is excused, and counted, while an
  origin's error could have caused it; it must end once an exact origin is in reach. A wrong clock's going unrefused
  is excused, and counted, while three or more dissenters could outvote an origin that does doubt itself.
- Two peers behind NATs are joined only while both reach one running origin, since only its relay can introduce them.
- A rollback can bring back proofs that an earlier one had erased.

## What remains

Of the last 87, 59 have tiers cut off from the origins. Of the other 28, all but 3 have rejoining attackers or more than 5% of them. Only two of the 87 were looked at.
Some fifty misses on the builds just before were traced, and what is left of them comes to:

- **More than the link carries in two intervals.** This is most of them. Keys are 0.5 to 1 s apart, a third or more of the peers collude, and their blocks,
  the proofs and everyone's handshakes cross one slow relay or origin (seeds 798, 373, 20089). [No one cost is the cause](the-last-percent.md#would-smaller-messages-do-it).
- **A path that nobody can know of,** in forms that the checker still counts: the only relay that is up is not among a peer's contacts (23400, 30555),
  or two NATs are joined only through a peer that neither can call (35848).
- **No tags.** If the only running origin has much rot, blocks cannot be checked until it is mended (34787).
- **A proof out of reach.** The only origin that had it dies or is cut off, and the suspension lapses, as designed (5001450).
- **A relay that must upload a dozen copies** for players behind NATs who cannot meet. They are slow, not stuck: in 5007684 they had 85% at the deadline.
- **[Clocks](noticing-a-wrong-clock.md)** are refused late when the first route is found late.

## After the new control plane

Seeds 900000 to 909999, at `d5228c7`: **67 of 10,000 launches break a promise.** There were 39 before the rewrite, but the figures do not compare.
The checker is now stricter about promises 3b, 4e and 5e, and more lenient about paths that nobody can find. The simulator now charges an origin for
relayed data, and about 1% of the seeds draw another launch. No launch forwarded a bad block or expelled an honest peer.

| promise | 4c | 4a | 5e | 3b | 5a | 5f | 5g | 1f | 4b |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launches | 34 | 27 | 22 | 7 | 4 | 2 | 2 | 2 | 1 |

Of 686 launches of the believable family, two broke a promise: 20122 (4a) and 20672 (3b). Neither is traced.

Of the 10,000, we looked only at these:

- **1f (907569, 907712) is the lab's error.** The patch has one byte, and a second rot flipped it back. The checker took that for a repair.
- **5a in 901964,** which has no attacker and which the old build finishes. Its 23 players are behind symmetric NATs, and its only origin has
  2 Mbit/s and keys 0.7 s apart. The origin sends 3 blocks a second of a possible 15. Control traffic and relayed links go first, and blocks have no
  share against those.
- **5a in 908269,** with 16 returning attackers and an origin of 0.9 Mbit/s, and **in 903455,** with wrong clocks. The old build finishes both. Neither is traced.
- **5a and 5g in 908709:** right clocks stay refused, as they do on the old build.
- **3b** in seed 578, outside this batch: a called-for proof reached none of the player's neighbours for 8 s. Its origins have 0.5 and 0.7 Mbit/s.
  Real launches on an overloaded machine have been late in the same way, and were not traced.

These failures were traced later. [Why promises were late](why-promises-were-late.md) has the causes, and the count that stands today.
