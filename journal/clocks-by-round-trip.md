# Judging clocks by round trips

## The problem

In a launch of 10,000 real peers on saturated machines, an origin doubted its own right clock for 70 s. It compared each neighbour's
wall clock with the moment at which it *read* the message, so a backlog of a few seconds made every neighbour look behind. A guard
existed for one long stall, but an origin that is steadily behind never stalls.

The rest of the clock code had grown [seed by seed](noticing-a-wrong-clock.md). A review counted anchors, floors, and shaken, vague and
steady readings, in 464 lines with twelve fields of state.

## Lag

| option | verdict |
| --- | --- |
| Date each message when the transport receives it | It misses the queues in the kernel and in QUIC, which is where a starved process waits |
| Keep each neighbour's least delayed vote | In a stampede every link is new, so its first vote is late too. A neighbour's repaired clock would never be believed |
| Stop judging while the loop is slow | It needs a threshold, and a second one for a full downlink |
| **Echo the origin's monotonic clock** | Chosen. Each status says the least that the receiver's clock can read, so a vote has two bounds, as a stamp has |

Lag now only widens a vote. The cost is about 6 bytes a status, and one more status on each new link to an origin. The price is that an origin
cannot see that it is ahead by less than its lag. `an_origin_that_is_far_behind_with_its_work_doubts_only_a_clock_that_is_wrong` holds every message for four intervals.

In the simulated `scenarios/starved-origins.toml`, both origins are behind for 25 s on end. With the echo ignored they doubt their clocks for 17 and 22 s, and break
promise 5f. With it neither doubts, and nobody is refused. We have not repeated the real launch with starved origins.

## One ranking in place of the special cases

A stamp and a vote are now one type, `TimeBounds`. A peer keeps each origin's latest stamp and the time on which two origins last agreed, and
[ranks its witnesses](../docs/spec/checking.md#clocks) by those. Three rules replace the rest:

| before | now |
| --- | --- |
| Five lifetimes: 8T, 2T, T/2 if vague, T/8 if shaken, and "all lapse together" | 8T from the seal, or T/3 once a later seal is answered |
| `stepped_at`, `may_begin`, `floor` and `agreed` | When our clocks slip, drop the stamps, and judge by their lower bound until a new one comes |
| `last_lows`, `set_back_at` and a wary half interval | A stamp that goes back does not replace its origin's last one |

All 14 named tests of the old code pass unchanged. The part in `crates/protocol` fell from 464 lines to about 270. That is partly a move:
about 280 lines that need no node went to `crates/trust`, so **the total grew**, to about 550. It now includes the echo and `--correct-clock`.

The usual random launches break 5e to 5g about once in a thousand, which is too rare to compare by. So we biased the generator for these
trials only: three more faults a launch, 70% of them freezes or steps, and `time-lie` as the only attack.

| launches that broke a promise | old (`5fa8619`) | new (`3acd82e`) |
| --- | --- | --- |
| 1,500 seeds, on which we worked | 10 | 7 |
| 2,000 fresh seeds | 10 | 6 |

That is no worse, and too few to claim better. In the old code two right clocks stayed refused for over three minutes; in the new the longest was 12 s.
After the checker stopped excusing paths that nobody can find, the same 2,000 seeds gave 12 at `a8546b6`. Most of the new ones had no route at all.

## What failed

- **"A doubt counts only once another origin settles it."** Liars can make a right origin doubt itself, and a wrong origin then outranks it. We let a
  doubted stamp keep its rank unless a firm origin lay at one of its ends. That mended one seed and broke four: when a group froze together, its own median acquitted it.
- **Stamps that expired by their own arrival time.** A wrong origin's outlived the right one's by 0.1 s, and refused a right clock. They expire by the seal's time.
- **Narrowing without end.** Each wide stamp inherited the last one's bounds, so the word of a wrong origin that had died was handed on for good. It now fades by S in 2T.

## Correcting a clock

A relay that holds a stamp for 2T moves its middle by T, and corrected peers would then vote for whichever origin had taught them. So only an undoubted stamp
that returned within 2S sets a clock, and a corrected clock has no vote. A peer whose every round trip exceeds 2S stays refused.

## What remains

- A wrong origin that does not doubt itself, together with a majority of liars at the right one, gets right clocks refused until either ends.
- Two origins that are wrong by the same amount outvote one that is right, and an origin that is wrong by as much as a peer acquits it.
- A peer that takes over an interval to find its first route is refused late. At about `f96c58f`, 7 of 2,400 fresh, unbiased launches broke 5e, and none 5f or 5g.
  In six of them (500109, 500516, 500853, 501454, 502298, 502398) no stamp had reached the peer, because its honest neighbours had no route either, or had only just found one.
  No verdict can mend that: a peer that refused itself on its neighbours' word could be refused by liars. The checker counts any path for 5e, even one that nobody can find.
- In the seventh (502210) a thawed origin kept a dead origin's vote until that link had been silent for 5T/4, and doubted itself 12 ms too late.
