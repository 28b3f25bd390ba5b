# What a ticket buys

> **Partly replaced.** The attacks stand, but offers gave way to [Standing credit](standing-credit.md), and the rule on noise to [One table of conduct](one-table-of-conduct.md).

## The problem

Our attackers forged, flooded and lied, and were cut for it. None tried to do harm with messages that are each in order. So
we read the protocol again for whatever a neighbour can have for nothing, and wrote an attacker for each. Two of them stopped
a whole launch. Figures are scores, simulated unless they say otherwise.

## Offers

A turn at the uplink was used up by the blocks that left. A request whose gap is the zero vector yields none, so its sender
stayed first in line, and its fresh offers counted as a full backlog. **Five such peers in `launch-100` left 0 of 95 players
with the patch.** Our first squatter did nearly no harm, and we almost believed it: it claimed the longest wait, which earns the least share.

Twelve players and four squatters, one seed; 1.23 without them:

| mend | asks in vain at once | ever later | hangs up and calls again |
| --- | --- | --- | --- |
| none | nobody finishes | 4.48 | 1.89 |
| blocks asked for in vain use up the turn | 1.25 | 1.44 | 1.73 |
| an offer counts for what its holder last took | 1.21 | 1.22 | 1.72 |
| **both, and a turn outlives its link** | 1.20 | 1.18 | 1.44 |

The second seemed to cost honest peers a little (`launch-100` 1.158 against 1.150, four seeds), so it starts only after 32 blocks
in vain. `launch-100` then scores 1.147 to 1.170, against 1.143 to 1.153 before, and 1.17 with the five squatters. One that hangs
up still gets a leech's share.

The mirror image looked harmless. `tease` draws requests and answers each with a late `Shortfall`; the rests that this earns were
enough against 24 of them around 12 players (1.16 and 1.19, against 1.16).

**That was wrong.** Of 1,500 launches of `sim --random 1500 --seed 100000 --attacks nag,squat,tease,pad`, one never finished. The last blocks are asked of
the quickest neighbour, and two quick teasers passed them to each other for 145 s, each while the other rested. They need only be
nearer than the honest holders: with six of them and an origin 50 ms away, three launches of six had a player who never finished. Now whoever has
had nothing new goes behind whoever has not, and those players wait 6.4 s at most. Of 1,200 usual random launches, seven failed before and six after.
One other of the 1,500 failed, on a clock (5e, seed 100891 at the time), with two origins of three away. We did not trace it.

## The downlink's queue

A player asks for nothing while its downlink has a long queue, and learns of that from the times on its neighbours' chunks. We
passed over the lowest quarter, against liars who hide a queue. But twelve connections that invent one are most of those heard, and once
the player has stopped asking they are all. **They need no ticket, and about 50 KB a second.** Four players on real processes, one run each:

| mend | saved in 70 s | score |
| --- | --- | --- |
| none | 0 | |
| a queue holds requests back only while blocks are on their way | 3 | |
| the report is at most what half of the bytes waited | 4 | 5.5 |
| **both** | 4 | 2.3 |

On a later build, `faults/false-queues.toml` scored 1.24 and 2.28. Strangers are still heard when nobody else speaks, and shrink the window. Hearing only admitted links would end
that, but the transport does not know which those are.

## Stamps

We accepted paths of 96 steps, to leave room for our own below the verifier's 128. But our followers accept only 96 too. A quick parent
that pads to the limit leaves a relay content, and everyone behind it without a key: in `faults/padded-stamps.toml` the MAC passed 38% of blocks.
No fixed limit helps, since the attacker pads to it, and one that grows with the distance would refuse busy honest routes. So a long path still
serves us, but its sender becomes a last resort, and a shorter one is passed on as well. The MAC then passes 93 to 95%.

## Noise

Two rounds had each named a few lists that could be repeated. Still free were proofs, suspects, pages, stamps, ranks, statuses and
every empty list. Naming more would have left the next, so the rule is now the other way round: one `match`, with no default, charges whatever
we did not ask for. Five naggers at 80 Mbit/s took `launch-100` to 1.28 and 1.29, and now take it to 1.18 and 1.19. Two slow ones among twelve players
do more harm than before (1.41 to 1.45, against 1.34 to 1.40), probably because they also download, and upload less once they are cut.

The danger is to honest relays, who pass on what attackers make them. Requests for pages are therefore charged by their bytes alone. In two runs of 2,000
random launches and a mass conviction among 1,000, no honest peer cut another for noise. None of this stops a flood below QUIC.

## Places and addresses

Nobody can prove that no origin answers it. Sixteen liars who keep their links busy held the places for such peers, and by calling
often they won each rare eviction too. Checking the claim against their statuses or seals costs a liar nothing, and a lottery still lets the quickest
winner in. So callers stand in a line. The wait is finite, but it is an interval for each ticket ahead: **it keeps promise 5, and not promise 4's deadline.**

## An origin that dies while it writes

With 1,500 proofs on their way, an origin is killed three times in `crates/cli/tests/commands/evidence.rs`. We also cut its power nine times, by shutting
down an ext4 image without flushing its journal. Two cuts left empty files, all of proofs that it had not declared. Every declared proof verified, and
it learned all the rest again.

Real runs showed one more fault, which needs a slow worker. An origin asked for a proof that it was still verifying, the neighbour rightly
did not send it twice, and six intervals later the origin cut that honest link.

## Pacing answers to callers

The simulator makes every answer wait for room on the uplink, and the transport does so only under `--up-mbit`. We tried it whenever the rate has
been measured. With six uplinks of 0.5 Mbit/s, a crowd of eighteen and returning injectors, on links shaped by the kernel and a busy machine:

| | score | slowest expulsion, intervals |
| --- | --- | --- |
| as it is | 2.07, 2.17, 2.39 | 2.10, 1.75, 1.62 |
| paced | 2.37, 2.49, 2.24 | 3.89, 1.46, 2.62 |

It gained nothing, so it stays as it is. Three of these six runs missed the deadline, and 20 to 88 honest links were cut as stalled in five.
[The causes](slow-uplinks.md#expelling-from-a-slow-uplink-on-real-processes) lay elsewhere.
