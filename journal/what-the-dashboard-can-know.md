# What the dashboard can know

A studio wants to see how many players are online and how far they have got. An origin has links to 256 of 250,000
peers, mostly seeders. Whatever it learns of the rest must cost the same at any size, fit 0.5 Mbit/s uplinks, and
survive a twentieth of the peers lying.

## Options

Only the last was built. The figures for the others are arithmetic, not measurements.

| option | why not |
| --- | --- |
| Count those who join | An origin sees arrivals, and no departure, progress or finish. Each newcomer dials two origins, and again when it is stranded. |
| Treat the neighbours as a sample | Three quarters of the places are kept for seeders, and the rest go to whoever came first or dials hardest. It gives no total. |
| Every peer reports | 200 bytes every 10 s from each is 5 MB/s, and 50,000 signature checks a second. |
| HyperLogLog sketches, merged up the routes | Duplicates do no harm, and the size is fixed. But a register is only ever raised and nobody can check it, so one attacker makes the count anything. Each figure needs a sketch of its own, about 190 bytes for 6.5% error, on every route. And a sketch cannot forget those who left. |
| **A random sample, with signed answers** | Chosen. |

The origin signs a survey, whose signature decides which peers are picked: about 400, whatever the swarm's size. An
answer needs a ticket and the luck of the draw, so a twentieth of the tickets buy a twentieth of the answers. One
answer carries every figure, and a new draw each round forgets those who left. A peer that is not picked only
checks the survey and passes on its 75 bytes or so. [protocol.md](../docs/spec/messages.md#surveys) has the rules.

## Measured

At fea510b, in the simulator, which was patched to give each origin `Input::StartSurveys` and to print the results.

**Accuracy.** In the first 80 s of `kestrel-1k`, with its attackers, crashes and two origins, 21 surveys ended after
the 35th second. Against the honest players that were really running, their error was +0.4% on average,
4.2% root mean square, and from -6.5% to +8.9%. Sampling alone should give about 4.5%.
No whole swarm larger than that was surveyed. A unit test checks the draw itself on 250,000 keys.

**Traffic.** In that run, with both origins asking every 4 s, the median player sent 75 bytes a second for surveys and the
busiest 906. A seeder sent about 4 KB/s, and an origin 26 KB/s, nearly all of it the other origin's answers. With
the default key interval the rounds are 10 s apart, and in a full launch a player is picked once in 625.

**Speed.** `kestrel-100`, seeds 1 to 8, where everyone answers every survey:

| | mean score | range | mean p99 wait |
| --- | --- | --- | --- |
| without surveys | 1.385 | 1.359 to 1.425 | 137.7 s |
| with | 1.395 | 1.366 to 1.443 | 136.6 s |

That is within the spread between seeds. Every promise held in all 16 runs, and no honest link was cut for false relaying.

## What went wrong

- I had an origin start from the other origins' sampling rate, so that a restart would not ask everyone. In
  `kestrel-1k` the restarted origin asked everyone all the same, and got over a thousand answers: it sent its first
  survey before it had heard one. It now waits up to a round and a half for that.
- At first the answers were counted when the next survey left. The demo's dashboard then ran two to three seconds
  behind a launch of twenty. They are now counted halfway through the round.

## What it still cannot know

- How many have finished and gone. The page shows those who still share, and copies delivered from the traffic.
- What a relay drops. Answers go up by two parents, so both must be hostile, or a newcomer's only one. No attacker in the
  lab aims at surveys, so this loss is not measured.
- Small shares of a large swarm. At 250,000 players, no answer means fewer than about 1,900.
- A lone origin that restarts mid-launch asks everyone once. The relays' limits hold that to 256 links of 512 answers,
  about 26 MB, of which it verifies 1,024.
- After an origin's clock is set back, peers take its surveys for replays, and it counts nobody for three rounds.
