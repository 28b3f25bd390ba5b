# Clocks by true time

## The problem

Of [10,000 harsh random launches](ten-thousand-launches.md), 36 judged a clock late or wrongly, and fourteen known issues were about clocks. An origin weighed its clock against its
neighbours', so "too far off" meant "far from a crowd". Each mend added a rule: recounts, departed voters, seconded votes, ranks of credibility, and at last [the kernel's flag](whose-word-on-the-time.md).
The cases that were left came in pairs of histories that look the same from inside the swarm. Only a witness from outside could part them.

## The options

The figures in this table are from a trial of 66 lines, with one time server that never failed, and a checker that excused no origin.

| rule | fails, of 18 known launches with a findable origin | fails with `--wrong-origins` |
| --- | --- | --- |
| votes | 18 | 11 of 75 |
| votes, unless the kernel calls the origin's clock synchronised | 2, by the older checker | 9 of 75. A time service takes minutes to notice a freeze. |
| **an origin quotes time servers that it asked after the seal came** | 1 | 0 of 150 |

The order matters, not the servers' accuracy. A reading that is taken after the seal came lies between the seal and the stamp, whatever the origin's own clocks did meanwhile. A cached offset, which is what a time
service keeps, is false after a freeze. [The specification](../docs/spec/checking.md#clocks) has the rule as it was built.

## What we chose beyond the trial

- **A majority's hull, not an intersection.** Servers are read at different moments, so their spans need not meet. The span from the first to the last of more than half of the answers holds one honest reading,
  whichever lies. A liar that stays within 100 ms can only widen it.
- **Bounds for each time, not for each origin.** With one pair for each origin, a parent that delays one origin's stamps would acquit a clock for ever. Stamps that overlap therefore narrow one pair.
- **`T/8` for a pair that no origin confirms.** The trial's author proposed `2T`. That would let a stale pair hide a peer's freeze for longer than promise 5e allows. We reasoned this, and did not run it.
- **A query waits at least 100 ms.** `T/25` is 40 ms at a one-second interval, and an origin with ordinary servers would always have abstained.
- **Libraries.** `rkik-nts` speaks NTS and `sntpc` plain NTP. `ntp-proto` keeps most of its interface behind an internal feature, and `rsntp` was not tried. Both that we use are behind a feature of the runtime, so a launcher's
  library has neither. `rkik-nts` needed two guards. It uses only IPv6 if a name has any such address, so we alternate the families. And it adds half a round trip that it measures on the system's clock, so we take that off again,
  and drop an answer during which the clock was stepped.
- **chronyd is unpacked, never installed,** since Debian's package starts a service that sets the clock. Tests run it with `-x`, and without the capability.

## A wrong clock is corrected by default

Many home computers are more than 500 ms off, and such a player waited for ever. Turning `--correct-clock` on was no answer: it also judged a channel's expiry by
the origin's time alone, so a stolen origin's key could have revived an expired release. The default now corrects the protocol's clock only, and expiry goes by
the later of the two times. `--correct-clock` keeps its effect on expiry, and `--strict-clock` waits as before. The old correction also moved the time by which a suspension lapses. That now goes by the system's clock.

Wrong clocks are now common and brief, so a refusal no longer sends a peer to dial the origins at once. It does so after `T/2`, if one origin alone has refused it.

## What went wrong on the way

**A step admitted a refused peer for a moment.** The first form dropped the upper bounds at every step, as the trial did. In seed 95002139 eight players' clocks are stepped again and again while they are far ahead. Each was admitted
until its next stamp, took blocks, and then kept asking a slow origin for their tag pages. Nobody finished. These are the bytes besides blocks that the origin sent in the first 70 s, with the small offsets removed, under eight salts:

| rule | MB |
| --- | --- |
| votes | 5.5 to 6.7 |
| a step drops the upper bounds at once | 6.9 to 11.5 |
| **a refused peer keeps them until its next stamp, for `3T/4` at most** | 5.6 to 6.4 |

Our first guess was wrong. We blamed the rule that asks again every `T/4` while a slow stamp leaves the verdict open, and made it go by the narrowed bounds, with one question for each stamp. That gained little by itself: over 120 s, 9.9 to 23.2 MB
in eight salts, against 10.2 to 22.5 in twelve. We kept it, since it cannot lengthen the queue that it waits in. Removing the launch's clock steps found the cause.

**The checker passed a false refusal.** A right clock that is refused and corrected in one instant is wrong in that instant, which counted as the reason for the refusal. The test of an origin with no time servers showed it.

## Results

**Fresh random launches,** simulated once each at salt 0, by `patchswarm-lab sim --random N --seed S` with these options. The checker excuses no error or doubt of an origin's.

| options | first seed | launches | break 5e | break 5f or 5g | late with an expulsion or a proof | a player never finishes | need 5e's addition: no true time, too close |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 96000000 | 10,000 | **4** | 0 | 22 | 2 | 381, 158 |
| `--wrong-origins` | 96100000 | 1,000 | 0 | 0 | 5 | 0 | 68, 22 |
| `--time-service` | 96700000 | 500 | 0 | 0 | 0 | 0 | 34, 8 |
| `--correct-clocks` | 96600000 | 500 | 0 | 0 | 0 | 0 | 27, 9 |
| all three | 96500000 | 500 | 0 | 0 | 1 | 0 | 93, 11 |

The aim was no failure on clocks, so the first row misses it. In each of the four no stamp reached the peer in time, and the first that did refused it. The votes fail on these plans too. The seeds were picked for failing
under the new rule, and the two checkers differ, so the counts compare only roughly.

| seed | what the trace shows | salts of 16 that fail: votes | now |
| --- | --- | --- | --- |
| 96000938 | The first handshake with the only origin takes 1.4 s, and `T` is 0.5 s. | 16 | 16 |
| 96000992 | The players that bridge to the origins leave, and seals go round in a loop until another is found. | 3 | 5 |
| 96002348 | A restarted player's seals go to attackers, and then to neighbours that bring no stamp either. | 3 | 5 |
| 96005408 | The peer has no neighbour with a route for six seconds. | 8 | 11 |

Three of the 12,500 launches needed the addition to 4c, and none either addition to 4a. The 22 late ones compare with 19 in an earlier 10,000 from other seeds, and we did not run the votes on these. In 96004152 and 96006670 some
player never finishes. We did not trace them. Both plans break a promise with the votes as well, under four salts of four.

**Known launches.** Of 36 that once broke 5e or 5f, 34 now hold at salt 0, some only by the addition to 5e. 502298 and 90007360 find their origin late, and so does 93110258 under some salts.
Seed 93130027 with `--wrong-origins --time-service` keeps every promise.

**Real processes.** Against chronyd, by NTS and NTP, an origin whose clock is a minute fast serves right clocks and refuses wrong ones, outvotes one false server of three, and abstains through an outage while players finish.
One history of the independent check, with 108 processes, 38 steps, 26 sleeps and 13 freezes, broke no promise.

**Cost.** `kestrel-100`, simulated, with seeds 1 to 3:

| origins | score | overhead | origins' bytes besides blocks |
| --- | --- | --- | --- |
| votes | 1.291, 1.282, 1.266 | 3.6 to 3.9% | 53 to 57 MB |
| no time servers | 1.287, 1.275, 1.291 | 3.7 to 3.8% | 54 to 58 MB |
| three time servers | 1.278, 1.273, 1.288 | 3.6 to 4.0% | 54 to 57 MB |
| all three down throughout | 1.293, 1.298, 1.285 | 4.4 to 4.7% | 65 to 67 MB |

**Size.** Without their tests, the rules on clocks went from 1,270 lines to 789, and the client for time servers adds 265. The specification went from 2,669 words to 1,502. Twelve known issues ended.

## The last late refusals

Each of the four had a cause that a rule could mend. The table has the runs that break 5e, of four salts each, with each change added to those before it.

| change | 96000992 | 96002348 | 96005408 |
| --- | --- | --- | --- |
| none | 2 | 2 | 4 |
| An isolated peer asks a caller for contacts at once. The one that knew the way out had called it, and was asked 2.3 s later. | 2 | 4 | 0 |
| **Seals also go to the parent that last outran the others.** | 0 | 0 | 0 |
| A peer says at once that it has lost its route (dropped) | 0 | 0 | 0 |
| Up to six more parents while stamps fail, instead of that (dropped) | 0 | 0 | 0 |

Seed 96000938 had two causes. The simulator made a newcomer's handshake wait behind those of returning attackers, which real origins do not: that was 1.0 s of its 1.5. And each answer then took 0.3 s on the origin's full line,
so two salts of four were still late. A newcomer now sends its first seal straight behind its hello, which saves one of three round trips, and none is.

We had blamed departed bridges for the loops. The cause was a liar that claims a distance of 1, and seals through its own children. They then claim 4, which makes their true parent, at 6, no nearer than they are, so their children's seals go only to the liar.
A loop cannot outrun the way that it ends in, so the race shows the true parent. In `kestrel-100` the two changes took the score from 1.276 to 1.288 to between 1.281 and 1.286, and the overhead from 3.6 to 3.9% to between 3.7 and 4.0% (three seeds).

## The checker's three excuses

[A review](checking-the-ledgers-tests.md#the-additions-to-4a-4c-and-5e) found that the checker excused more than the addition to 5e does. All three are gone.

| excuse | what the protocol then needed |
| --- | --- |
| Most servers had to be true, and not one. | An answer that the origin's own clocks second. [One case is undecidable](bugs/a-lone-true-time-server-is-not-believed.md), and counts as a failure. |
| An origin's doubt was not due because another origin knew the time. | An origin whose queries fail sends the others a seal. It does not quote them, or one stolen key would speak through every origin. |
| The round trip was the plan's largest. | Nothing that we saw. It is now that of the peer's quickest path. |

## How often an origin asks

Releases share their requests, so a server gets at most 50 in an interval however many releases there are. Idle releases ask at the same moments of the wall clock, which makes two to four requests in an interval.

We tried fewer. Downloads hardly mind:

| queries in an interval | score of `kestrel-100`, three seeds | overhead |
| --- | --- | --- |
| **50** | 1.286, 1.281, 1.285 | 3.7 to 4.0% |
| 20 | 1.274, 1.289, 1.280 | 3.9 to 4.0% |
| 10 | 1.281, 1.278, 1.279 | 3.9% |
| 4 | 1.291, 1.288, 1.283 | 4.0 to 4.2% |

But a seal's wait is part of its round trip, so a clock that is ahead by `S` and that wait is served, and 5e excuses only the path's round trip. At ten queries that is half a second more, as much as `S` itself.
A stamp could take the wait off its upper bound, by the monotonic clock. That changes the stamp's meaning and needs a batch for each age of seal, and it would still leave two queries a second, where a public server expects one in a minute. We did not build it.

## What is left

- **A way to an origin can still be found late,** [if a peer behind a NAT must call](bugs/a-wrong-clock-finds-an-origin-late.md) an address that it has given up or was never told. That is the mesh's work, and no rule on clocks mends it.
- **The additions to 4a** are tested on launches that were written by hand. Only the simulator measures floods.
- **Two pinned launches pass by the luck of salt 0,** and did before. `returning_attackers_do_not_swamp_a_slow_origin_with_evidence` passed its limit under 2 salts of 16 with the votes, and seed 77002227 broke a promise under 3 of 16.
  Both were red at one stage of this change, with no cause in it that we could find.
