# Making overload cost only time

This continues [Why a starved player stopped uploading](a-starved-player.md). [`spending.rs`](../crates/protocol/src/mesh/spending.rs) has the part about dials.

## The problem

220 slow players on one core received a third of what 100 did. `bench/overload/crowd.py` measures that: players of 6 Mbit/s down and 4 up, a key every 2 s, and an origin of 100 Mbit/s on other cores.
Their records showed where the work went. Each second they asked each other for 1,672 blocks, mixed 599 in batches of 1.8, and received **26**. They also opened 77 links a second.

A trial build counted each player's turns, messages and jobs; [the patch](trials/overload-counts.patch) has the counters and the first switches. With no dials, a player had two turns a second, and:

- saved up 45 ms of its uplink in each, and shared that among a dozen takers in chunks of a few packets;
- cancelled most requests to players, often once their blocks were mixed;
- sent 11 probes a second for packets that were not lost, and 60 datagrams in all, of which 6 carried blocks;
- once turns were a second apart, sealed three times as often, had keys from ten times as many parents, and sent up to 30 audits a second. That state did not end by itself.

## What a peer gives up

A peer is *overloaded* while its ticks are over 50 ms late on average. One pause does not make it so. [`workload.rs`](../crates/protocol/src/workload.rs) has the rule.

1. **New links** go first.
2. **Then blocks.** It halves its senders every half second, down to two players and two sources, and asks each for a whole batch. It mixes whole batches even for strangers, and sends `Have` only with its status.
   Once its ticks are later than `T/20`, it also spaces its requests, so that turns stay short.
3. **Then haste.** It waits longer, by four times the excess of its lateness, before it seals again, audits, cancels, or takes a neighbour or a route for lost.

Checks, accusations, proofs and logs go on as before. Its loop, once naps end over 10 ms late, lengthens its period up to 200 ms or `T/10`, and the pacer saves up for the time away.

## What each step gained

MB/s for 220 players on loopback, one run each, two at a time on a busy machine. Repeats differ by a quarter.

| | MB/s | CPU-s/GB |
| --- | --- | --- |
| before | 7.5 | 131 |
| no dials while starved, as in all rows below | 14.9 | 67 |
| a pacer that saves up 200 ms, and ignores caps | 19.0 | 61 |
| only two senders, with whole batches | **9.5** | 127 |
| two senders, that pacer with caps, and a longer period | 21.2 | 47 |
| and no false probes | 26.5 | 39 |
| and half as many `Have`s | 29.6 | 35 |

The last row's build gave 100 players 30.0, beside 22.5 with only the rule on dials. So that trial met the aim of 90%, but it all but left the origin idle. What we kept gives sources places of their own, since their blocks cost players least.

Later pairs, each against its own control:

| | with | without |
| --- | --- | --- |
| the longer period, 220 players | 23.0; 17.8 | 20.7; 7.4 |
| spacing requests, 220 players | 17.8 | 12.4 |
| caps that make up for 240 ms and not 40: 220 players; 100; 100 on kernel links | 17.8; 32.5; 16.3 | 15.0; 22.4; 14.7 |
| few senders and fewer `Have`s, 100 players on kernel links | 16.6 | 14.6 |
| the same: blocks mixed for each that arrived | 1.4 | 3.0 |

The runs that gave 7.4 and 12.4 came after their control, and not beside it. We did not measure the longer waits apart.

## Wrong guesses

- **Few senders alone made things worse.** Two links that each get a few packets a turn carry less than twelve.
- **The first gains were partly loopback's.** There a line is only a configured limit. On kernel links, bursts of 400 ms lost a quarter of all packets and gained nothing: 7.5 MB/s against 7.3.
  So in front of a real link the pacer saves up 65 ms at most, and a cap makes up for 150. A swarm on real lines gains less than the first table says.
- **Spacing requests from 50 ms on** cost `bench/overload/run.py`, whose keys come every 5 s, a part of its goodput: 71% of proportional, against 91% with neither that nor the longer period. What lateness a swarm can bear depends on `T`.
- **The longer period is no gain everywhere.** That benchmark has only 25 players, and gave 59 and 69% with it and 76% without. We kept it for crowds.

## Where it stands

The crowds ran by turns on four cores of a busy machine. *Now* also has the rule on dials and the mend of false probes.

| | 100 players, MB/s | 220 players | the second over the first | links opened a second, at 220 |
| --- | --- | --- | --- | --- |
| before | 23.8, 17.2 | 7.5, 6.7 | 0.32, 0.39 | 77, 71 |
| with no longer wait before a dial | 30.0 | 16.8 | 0.56 | 33 |
| now | 30.2, 29.5 | 20.8, 18.1 | **0.69, 0.61** | 11, 6 |

**So the aim of 0.9 is missed.** The larger crowd now receives about what the smaller one did before.

`bench/overload/run.py --load 4.1` ran once side by side. It gave 81% of proportional and a slowest expulsion of 2.9 s, against 61% and 6.6 s before.
In both runs a player missed the deadline of 200 s, which we did not trace. Ten runs of trial builds had given 55 to 91% and 3.3 to 8.0 s, and one with this page's rules switched off 89%. So one pair shows little.

`kestrel-1k` ran in real time on kernel links and 32 quiet cores. It had never finished within its 300 s.

| build | seed | last save, s | CPU-s/GB | slowest expulsion, `T` | broken |
| --- | --- | --- | --- | --- | --- |
| an early one, with counters | 8501 | 206 | 110 | 2.24 | 4c, by one peer |
| the same, with no longer period | 8502 | 214 | 113 | 6.5 | 4a, 4c |
| an early one, with counters | 8503 | 220 | 122 | 7.1 | 4a, 4c |
| all of this page | 8511 | 209 | 110 | 6.3 | 4a, 4c |
| | 8512 | 206 | 109 | 3.7 | 4a, 4c |
| | 8513 | 195 | 101 | 1.47 | **nothing** |

## What stands in the way

**Stamps and pages come late, and the players hardly notice a lack of their own.** The cores are full for three minutes, yet a player's naps end only 20 to 30 ms late, so it sheds little. We infer that the origins starve, since each needs far more than one process's share, but we did not time their turns.
From 40 to 55 s they mixed only 40 to 60% of the few blocks that they were asked for. In the late runs up to three fifths of the blocks then went by the hash, for want of stamps or pages, and the worst forger's first failed check came 4 to 11 s after its block.
On seeds 8511 and 8512 the first late expulsion and the worst both began between 41 and 53 s, around the return of a crashed origin. Players also gained 640 to 880 links a second then.
A player would have to shed load when its *origins* are late. We did not build that, since a late origin is also what a cut or an attack looks like.

**Statuses are a fixed cost.** Each of 220 players sends 14 a second and acknowledges as many, which is half of its datagrams. Only fewer links would lower that.

**`starved_players_expel_in_time` still fails.** Its players have 0.004 cores, and 400 tickets' proofs and calls keep them a minute behind. We did not trace it further.

## Costs

A starved sender's burst can stand in a receiver's queue for its share of 150 ms, and in its own router for 65, except in playing mode. We did not measure the household's ping then.
An overloaded peer audits a block up to 4 s later, and neighbours hear of its blocks up to an interval later. A stranger can have it mix eight blocks in vain, where it was two.
