# Why promises were late

## The problem

At `3e9d9da`, 67 of 10,000 launches of [the stress family](../lab/sim/README.md#the-stress-family) broke a promise, and so did two of 686
believable ones. Real launches under load left proofs unfetched, and one real test of NATs failed now and then. Almost none of this
had been traced.

We traced about a hundred launches with `--trace all`, which now prints names and the length of each message. For each we asked two
things: were the honest peers really linked, and what was the slowest of them sending? The same answer kept coming. **A line had filled
with our own retries, and the retries kept it full.**

## Faults of real launches

**A player starved itself.** In `routers::symmetric_nats_keep_players_apart`, one player got a block every 2.7 s for ten seconds, and
then turned to the relay. Its downlink controller had taken a queue in the origin's uplink for its own. It halved its cap in every
round trip, measured the result as its capacity, and ended at four packets a second. The test was right, and is unchanged.

| `scenarios/routers/carrier-nats.toml`, on a busy machine | runs in which a player used the relay |
| --- | --- |
| before | 11 of 48, and 14 of 54 |
| the capacity is restored when the queue ends (a local edit) | 4 of 48 |
| it never falls below a quarter of the best recent rate (`1f69b47`); run by turns with the 54 above | 1 of 54 |
| and no blocks are relayed while an origin serves the player directly (`794234c`) | 0 of 36 |

The last rule follows from arithmetic. A relayed block costs the origin as much uplink as one of its own, and its downlink besides.

**Port scans deafened slow players.** Both believable failures (seeds 20122 and 20672) were players with 0.5 Mbit/s behind cone NATs. Scans sent
up to 1 Mbit/s whatever the uplink, and their budget of 4,096 probes is 4.6 s of such a line. Seals and requests for proofs waited behind
them. Scans now take at most half of the uplink (`2eed3e1`), and both seeds pass. The simulator made this look worse than it is, since it
queued each scan at once and dropped nothing.

**The lab counted calls that never arrived.** In a real `stampede-10k`, 19 players left a proof unfetched for 49 to 90 s. Those that ran for
over `16T` had not let the suspension lapse either, so they had never learnt of the call. The attacker had noted it when its own handshake
ended, which is before the callee learns who is calling. A real call now counts only once it has been answered (`c1fdcc6`). We inferred
this from the report, and did not catch a lost packet. A build that answers no call at all still fails, as a run must have one.

## Lines that we filled ourselves

| what the trace showed | seed | change |
| --- | --- | --- |
| Every late batch of seals was sent again, so a queue of stamps kept itself full: 670 stamps a second from one player | 903455 | Only the newest batch is sent again |
| With origins in dispute, eleven children each sent 32 seals a second through a 2.8 Mbit/s parent | 2004415 | A player gathers seals for longer while stamps are slow |
| Starved players relayed blocks through the origin that starved them, and dialled each other through it for a route | 901964, 903223 | Neither happens while they are linked to an origin |
| An origin spent 40% of its uplink on naming the same peers again | 578 | Sources now keep the rule that players had, which removed a condition |
| A culprit called everyone, and everyone asked one slow origin for the same proof | 578, 904783 | A slow uplink gives out four copies, and offers the rest again after `T/2` |
| A proof waited five seconds behind suspects or tag pages on its own link | 908024, 1000088 | Six answers in an interval go on the control lane |
| A witness gave up on each suspect after 66 ms and sent the next, so twelve shared its uplink | 906698 | A suspect counts as under way for at least `T/4` |
| Three quarters of a peer's dials went to the dead ids of three returning attackers | 906012 | The address book keeps one id for each address |
| An origin with rot mended itself from an attacker, and had no key to check the blocks with | 901596 | It asks other origins if it can |

Three faults were the simulator's. It charged a proof on the control lane for half of its real length, which had flattered every earlier figure.
It let relayed packets queue without limit in an origin's downlink. And a second rot could undo the first, which was both failures of promise 1f.

## What we tried and dropped

Commit `47018e4` has each trial behind a bit of the variable `X`. We ran about fifty seeds that had failed before, each with three random streams.
Such a set shows gains and hides losses, and a difference under about 8 is noise. Each row compares two runs of one build.

| trial | failures of about 150, without and with | kept |
| --- | --- | --- |
| Answers to players on the control lane (64) | 91 and 85; those of promise 3b, 22 and 9 | yes |
| Sixteen of those in an interval, for six (128) | 85 and 86 | no |
| A limit on copies of one proof (without is 8) | 94 and 90. Seed 904783 took 3.6 and 4.7 intervals without, and 1.5 with | yes |
| A longer wait for a suspect's answer (1) | 88 and 88 | yes: it is one line, and the traces show the harm that it prevents |
| The evidence lane finishes a frame before it turns to the next link (2) | 88 and 85 | no |
| Players behind NATs keep calling public contacts, and all keep calling a silent origin (4 and 16) | 88 and 82, but 82 and 90 on a later build | no |
| Overdue blocks fetch the pages of only one more chain (32) | 91 and 94 | no |
| A forwarder asks for one copy of a suspect at a time (256) | 85 and 90, though the worst misses shrank | no: colluders could also use it to delay a true copy |
| Suspects go sideways only after `T/4` (512) | 78 and 87 | no |

**The limit on copies first harmed ordinary launches.** With four copies for every uplink, the longest wait for a proof in a simulated `launch-100`
rose from 0.13 intervals to 0.6, and reached 1.96 in a real `update-100` on an overloaded machine. The limit now grows with the uplink (`2b1392a`).

Scores did not move. These are means of simulated launches, before and after `794234c`: `launch-100` 1.168 and 1.171 (six seeds), `kestrel-200` 1.289 and
1.291, and `home-networks` 1.69 and 1.68 (four each).

**Wrong guesses.** We first took the NAT test for a fault in the rule on relays. We expected the limit on copies to mend most late proofs, and it mended few: the
lane mattered more. And we stopped sending a suspect twice on one link, until a test reminded us that a forwarder may have dropped the first.

## What no protocol could do

The checker demands four things that cannot be had. We changed none of its verdicts. It now names the first two when it reports them.

1. **Refuse a wrong clock with no path that can be found (5e).** In seed 901384 the only bridge to an origin is a player behind a NAT, which nobody beyond it can call and
   which has none of their addresses. No word of an origin's can reach them. A peer there receives the same messages whether its clock is right or wrong, so it must
   break 5e in one case or 5f in the other. Promise 4 has an exception for such paths, and promise 5 has none.
2. **Both lapse and expel (3b against 4c).** When no proof is in reach, a player that was challenged must let the culprit in after `16T`. Its neighbour was not
   challenged, so 4b forbids it to lapse, and it counts as a witness. Two intervals later 4c demands that the first player has expelled the culprit (seeds 1003330, 2000921).
3. **Serve a right clock when most clocks are wrong (5g, and so 5a).** In seed 908709 one origin is 5 s behind and agrees with most players, so it is the right origin that
   doubts itself. A right player hears just what it would hear if it and that origin were both 5 s ahead, and then it must be refused.
4. **Send 22 copies in less time than they take (5a).** In seed 2004827 one player with 1.627 Mbit/s is the only honest source for 22 that cannot meet. Their 1.865 MiB
   each take 212 s, or 223 s with the packets' headers. The generator's deadline is 218 s.

## What still fails

Fresh stress seeds 5,100,000 to 5,109,999, at `2b1392a`, with the generator unchanged: **42 of 10,000 launches break a promise.** We aimed
for ten, and for none of promises 1 to 3 or 5a, so **the aim is missed**. Two launches break 3b, where seven did. None breaks 1, 2 or 5a: all 141,899
players saved the patch. Of 239,144 bad blocks received, none was forwarded, and no honest peer was expelled.

We traced each of the 42 as far as the step that was slow, but not message by message. The table leaves out the seeds' leading 510.

| the slow step | launches | seeds |
| --- | --- | --- |
| No path to an origin could be found, so a wrong clock stayed (5e; the first case above) | 10 | 0014, 0909, 1179, 1327, 1672, 4121, 6700, 7873, 9557, 9936 |
| A path returned, and the first link or stamp over it took 1.6 to 1.8 intervals (5e) | 4 | 2010, 2794, 7789, 9226 |
| An origin doubted itself 40 ms too long, since a neighbour's vote counts for `1.25T` after it is cut off (5f) | 2 | 1553, 4631 |
| A path to a witness or an origin was found late, or not at all | 7 | 0033, 0382, 1625, 1650 (3b), 2415, 2629, 4639 |
| The key or the tags reached the witness late, mostly behind tiers of forwarders with `T` under 0.75 s | 9 | 1775, 3109, 4286, 4344, 4713, 7144, 7156, 7772, 9790 |
| The suspect block crossed a slow forwarder on its way to a holder | 6 | 0537 (3b), 1150, 1290, 6937, 8466, 9562 |
| The proof or the log spread slowly, behind returning attackers or a backlog | 3 | 6139, 7217, 9046 |
| The only origin had rot, so nobody could build a proof | 1 | 4614 |

A later batch of 5,100, from seed 5,200,000 at `bf21f1a`, had 25 failures. We traced only the two that were not about promise 4 or 5e. In 5200382, with seventeen attackers
among 29 peers, a proof took 2.7 intervals of 0.5 s to come from the only origin (3b). **In 5203089, five players did not finish (5a).** Fifteen players behind NATs reach only two others, with 1.4 Mbit/s
each, and no origin can introduce them to one another. Blocks get three quarters of those two uplinks, and stamps, keys and tags most of the rest. A player that could introduce its
neighbours might mend this.

Of the older seeds, five still failed at `794234c`. Seeds 798 and 842 are late to expel, but no longer late with a proof. In 574, twenty seeders ask
a 1 Mbit/s origin for every proof, which fills it (3b). In 908269, sixteen attackers with unlimited tickets return as four new culprits a second, whose
proofs cost more than the origin's 0.9 Mbit/s (3b and 5a). Seed 908709 is the third case above. A fixed share of the uplink for blocks might finish 908269,
but would make its expulsions later still. We did not try it.

With the other attacks in the draw (nagging, squatting, teasing, padding, shared addresses), 3 of 750 launches failed at `794234c`, all on 5e.

**The believable family broke no promise in 266 fresh launches** at `2b1392a`, from seeds 50,000, 51,000, 52,000, 60,000, 61,000 and 62,000. We aimed for 1,000, but each
takes about two minutes of a core, and we stopped four of the six batches early, which leaves out some of the largest. So few could easily hide the old rate, of two in 686.

**Real launches are still late on an overloaded machine.** Two runs of `update-100` on 8 cores, at `794234c`, left no proof late, but expelled after 2.0 to 2.2 intervals
(4a and 4c). The one failure of `home-networks` with seed 23 did not recur in a run on a quiet machine, so we still do not know which promise it broke.
