# Who still does not finish

The aim was 20,000 fresh stress launches, with every attack in the draw, in which no honest player with a path is stuck. **It was missed:** there was time for 11,960, and in nine of them a player did not save.

## Fresh launches

They are seeds from 32,000,000, with all 28 attacks and `--rotting-carriers`. The first 1,980 ran at `223af2b`, and the rest on builds that had the fixes below as they came, so no one commit had them all. Of those, 360 had
[a trial of faster dialling](bugs/a-wrong-clock-finds-an-origin-late.md). None had the later work on evidence, or the fix for 32009559.

| draw | launches | broke a promise |
| --- | --- | --- |
| as above | 7,440 | 51 |
| and `--shared-address` | 1,500 | 7 |
| and `--wrong-origins` | 3,020 | 39 |

Of 163,756 players, 163,686 saved. Honest peers received 152,666 bad blocks and passed none on, and no honest peer was expelled. Launches broke 5e (62), 4a (17), 4c (15), 5a (9), 3b (2) and 5f (1).
Seed 32000337 is not counted and has no verdict: its fourteen ceaseless callers took too long to simulate.

| seed | promise | cause | state |
| --- | --- | --- | --- |
| 32000406 | 5a | [The simulator queued calls without limit](bugs/the-simulator-queued-calls-without-limit.md) | mended |
| 32001143, 32002111 | 5a | [A wrong origin, and a crowd that was wrong in another way](bugs/a-third-time-was-refused.md) | mended |
| 32006752, 32009559 | 5a | [A wrong origin with one neighbour ignored evidence that it had](bugs/a-frozen-origin-with-one-neighbour.md) | mended |
| 32002261 | 5a | [A wrong origin's only neighbour had never heard it before](bugs/a-swarm-behind-one-neighbour-of-a-wrong-origin.md) | mended |
| 32011382 | 5a | [The origin and most clocks were 0.4 s behind, and seven players up to 0.4 s ahead](bugs/two-small-clock-errors.md) | stuck; cannot be decided |
| 32001651 | 5a | One relay of 2.1 Mbit/s must send twelve copies to symmetric NATs. The payloads alone take 222 s of the 233 allowed | late: all have saved after 262 s |
| 32011316 | 5a | 22 of 38 peers are [attackers that return](bugs/returning-attackers-crowd-out-blocks.md), and nobody saves in 345 s | [no block left the origin](bugs/control-messages-stopped-every-block.md); now all save, with 10 s to spare |
| 32001456 | 3b | The only public honest peer spent two fifths of its uplink on excerpts and audits, and [a proof waited](bugs/liars-keep-a-go-between-from-passing-a-proof.md) | open |
| 32004933 | 3b | [The one peer that answered was found 0.12 s late](bugs/a-path-was-found-late.md) | holds since the later work on evidence and dials; the cause is partly open |
| 32006744 | 5f | An origin was stepped by more than `S` between two allowed errors, and said that it doubted its clock. Nobody was refused | a step away from the true time looks just the same |

Of the 62 that broke 5e, ten had [no path that could be found](bugs/wrong-clock-with-no-origin.md), and in eight an origin did not report a doubt. We looked at about twenty. They were
[a path found late](bugs/a-wrong-clock-finds-an-origin-late.md), [a crowd that leaned the wrong clock's way](bugs/a-crowd-of-wrong-clocks-passes.md), or a clock that
[fitted an origin in doubt](bugs/liars-back-a-wrong-origin.md). The others were not traced.

## A later sweep

Seeds from 33,000,000 had the same draw, on three builds as the fixes came. Of about 3,750 launches, 1,600 of them with `--wrong-origins` (marked `w`), 29 broke a promise. None broke promises 1 to 3. In two a player did not save, and both are mended.
The forty untraced launches above were not looked at again, so these causes stand in for theirs.

| seeds | promise | cause | state |
| --- | --- | --- | --- |
| 33001708w, 33001803w | 5a | [A swarm behind a wrong origin's one neighbour](bugs/a-swarm-behind-one-neighbour-of-a-wrong-origin.md) | mended |
| 33001537w | 5e | [Keys voided a seal, and none followed](bugs/keys-voided-a-seal-and-none-followed.md) | mended |
| 33001187w | 5e | [A doubt went unreported behind a cut](bugs/a-doubt-went-unreported-behind-a-cut.md) | mended |
| 33002060 | 5e | [An origin named only the newest stranded peers](bugs/an-origin-named-only-the-newest-stranded.md) | partly mended |
| 33000100, 33003747, 33004103w, 33004544w, 33004578w | 5f, and 5e in three | [An origin that had been outvoted was left with wrong clocks](bugs/a-wrong-clock-alone-with-a-doubted-origin.md). In the last, a thawed origin also doubted itself 0.08 s late | cannot be decided |
| 33001387w | 5f | [A repaired origin beside one that was still wrong](bugs/a-repaired-origin-goes-on-doubting.md) | cannot be decided |
| 33001755w, 33001808w, 33003272 | 5e | [A wrong clock fitted an origin in doubt](bugs/a-wrong-clock-fits-a-doubted-origin.md) | cannot be decided |
| 33000363, 33002592, 33003737, 33004269w, 33004475w | 5e | The checker says that [no path could be found](bugs/wrong-clock-with-no-origin.md), or none for long enough | cannot be decided |
| 33001425w | 5e | [A chain of four links came late](bugs/a-wrong-clock-finds-an-origin-late.md) | open |
| 33001034w, 33001052w, 33001406w | 5g | Likely [a crowd that backed a wrong origin](bugs/liars-back-a-wrong-origin.md) in the first, and [two small errors](bugs/two-small-clock-errors.md) in the others. All saved | read from the records only |
| 33004295w | 5e | Likely [a crowd that leaned the wrong clock's way](bugs/a-crowd-of-wrong-clocks-passes.md) | read from the records only |
| 33001074w | 4c | A newcomer could reach nobody that it knew, and the only peer on its side that had its address had not passed it on before it left: [a path that was not looked for](bugs/a-path-known-only-by-hearsay.md) | open |
| 33000108, 33000608, 33003554, 33004141w | 4a, 4c | not traced | |

## The kept launches

An independent check kept 68 launches whose cause was a clock or a player that did not finish. These are their verdicts with all the fixes above, and without the later work on evidence. A letter gives the draw: `a` has all 19 attacks of
the time and `--shared-address`, `b` has `--attacks nag,squat,tease,pad,stonewall,bury,corrupt`, `m` has `--mirrors`, and `r` has `--rotting-carriers`.

| seeds | verdict | why |
| --- | --- | --- |
| 762r, 908269, 2004827, 3004884, 5007684, 5203089, 6009546, 7002316, 7401954a | All 9 about finishing hold. | |
| 908709, 3003762, 5005386, 5101553, 5102010, 5104631, 5107789, 7303442, 7400310a, 7401588a, 7500707b, 7502387b, 7502499b, 7503205b, 7503383b, 8005271 | Clocks hold in these 16. | 5107789 is late with an expulsion. 3003762 and 5005386 failed at `223af2b`, and hold by chance: [they cannot be decided](bugs/liars-back-a-wrong-origin.md). |
| 1577, 500109, 500516, 502398, 901384, 5100909, 5101179, 5101327, 5101672, 5107873, 5109557, 7300135, 7300497, 7301992, 7302138, 7302602, 7400157a, 7400519a, 7401237a, 7402306a, 7402683a, 7501251b, 7501476b, 7502476b, 7503347b, 7503961b, 7600661m | No fix is possible for these 27. | No path to a right origin could be found in the time allowed. [A right clock among liars hears the same.](bugs/wrong-clock-with-no-origin.md) |
| 2202, 7400038a | No fix is possible for these 2. | The origin thawed when its neighbours had gone or been cut off, and heard no honest one after that. It has the same inputs as one that was never frozen. The checker counts votes that could not reach it. |
| 501454, 903455, 5100014, 5104121, 5109936, 7402639a, 7403285a, 7403509a | [Open](bugs/a-wrong-clock-finds-an-origin-late.md), 8. | A path could be found for only part of the time allowed. No protocol can count on that, but we have not shown that none could manage these. |
| 502298, 5109226, 7301777, 7303382, 7401028a, 7501041b | [Open](bugs/a-wrong-clock-finds-an-origin-late.md), 6. | A path could have been found in time. |
