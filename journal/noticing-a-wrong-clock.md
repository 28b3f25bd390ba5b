# Noticing a wrong clock

## The problem

In 31 of 10,000 [random launches](what-the-simulator-found.md) (`98d2a0d`) a wrong clock was refused late, and in 3 a right one was
doubted or refused. We laid each one's faults beside its records, and did the same for 27 more among 10,000 fresh seeds.

About two thirds had nothing to do with clocks: the peer had no link to anyone with a route, mostly because the only bridge was
a player behind a NAT that could not know of it. The rest:

| cause | seeds | change |
| --- | --- | --- |
| An origin doubted itself for a moment, and its wide claim acquitted a peer until the next key | 1217, 3196, 5335 | Such a peer asks again every T/4, and at once when it reaches another origin |
| An origin froze for about as long as a peer was behind | 4095 | Of origins that once agreed, one that has jumped ends no refusal against one that has not |
| A stamp took 0.3 s through a relay, and so acquitted a clock that was 0.18 s out of bounds | 2848 | It asks again every T/4 while the middle of the reading is out of bounds |
| A thawed origin went by votes from before its freeze, cast by neighbours that had gone | 2202, 3494, 7144, 7147, 7214, 8892 | While its clock is in dispute, it drops silent neighbours |
| A thawed peer took over an interval to replace its dead links and get a stamp | 6058, 9089, 9916, 1003057 | Keys tell the time (below) |
| A pause in a handshake left a link that the origin had given up, and it counted as live for 1.5T | 1003189, 1003794, 1009455 | A link without a hello counts for T/2 |
| The first dial came 20 ms before the origin, and a peer with many neighbours waits long between dials | 8525 | The second dial does not wait for the crowd |

## Without a round trip

We wanted a peer to notice by itself, and weighed three ways.

| way | verdict |
| --- | --- |
| A step of the wall clock against the monotonic one | It is seen at once, and brings a seal. It cannot refuse: it may be the repair of a freeze, which stops both clocks |
| The neighbours' clocks | All of them may be attackers, who must not be able to get a right clock refused (5f) |
| **Keys** | An origin leaves at least T between keys. If a stamp says that key *e* was secret at time *t*, then key *e + k* shows that it is *t + kT* or later |

The last is an origin's word that nobody can forge or hasten, and it needs no nonce, since a late key only says less. A thawed peer
finds two or three keys waiting on its dead links, and more in any neighbour's status. It can show only that a clock is *behind*, which is
all that a freeze does. It says nothing once the chain has ended, which is rare outside the random launches.

## A change that made things worse

At first the steadier origin could also *begin* a refusal. But after a peer's own freeze and repair, only the readings from before it are
steady, and a right clock was refused (seed 8985). Requiring the steady origin to have answered since mended one such moment in that launch
and not the next. So it now only keeps a refusal, and seed 1001907, where an origin is stepped forward to match a wrong peer, fails again.

## What remains

On seeds 0 to 9,999, 11 launches refuse a wrong clock late, for 31, and none refuses a right one. Some of that fall is the checker's, which
no longer counts paths that nobody could know of.

| cause | seeds |
| --- | --- |
| The only route had just appeared, and was dialled or found too late. A peer with many neighbours leaves up to 2T between dials to an origin | 1168, 1481, 4460, 6937, 7408, 7979 |
| Some forty handshakes filled a slow origin's line in a launch's first seconds | 3570, 4512, 9070 |
| An origin was already behind by as much as the peer when that first heard both it and a right one. The peer cannot tell which is right | 6224 |
| An origin thawed with its honest neighbours dead. It cannot know that it froze, though the checker counts their votes against it. A change to the checker was rejected in review as too loose | 2202 |

Of 10,000 fresh seeds from 3,000,000, 11 refuse a wrong clock late; those were not traced. In one of them right clocks also stay refused, as they
did before (3003762): wrong neighbours make the right origin doubt itself, and the wrong one is then believed. In one more, an origin doubts itself
70 ms too long after a freeze (3009001).
