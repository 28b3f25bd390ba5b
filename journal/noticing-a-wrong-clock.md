# Noticing a wrong clock

> **Replaced** by [Judging clocks by round trips](clocks-by-round-trip.md).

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

## A second round

We traced 25 late refusals and 3 wrong ones among 20,000 fresh launches, and a dozen more after the first changes. About a quarter were faults in the verdict.

| cause | seed | change |
| --- | --- | --- |
| Readings lapsed one by one, and a dead, wrong origin's was the last | 5004785 | They lapse together |
| One stamp that was held up acquitted for 2T, against another origin's prompt ones | 5007243 | It counts for T/2 |
| A clock was stepped back during a cut | 5004464 | No freeze is repaired by a step *back*, so that needs no stamp at all |
| A doubted span of 758 s acquitted a clock that was 21 s off | 6002640 | The truth lies at one of its ends, and its middle ends no refusal |
| A stamp waited out a pause, and its origin had since learnt better | 5009890 | One that took over 2T tells no time |
| A busy relay passed on only the first stamp, and the wrong origin was the nearer | 7000439 | It passes both while they disagree |
| A peer barred its only relay, whose disk had rotted | 6006420 | Such a link is closed, and not barred |

We first believed a doubting origin over any that had jumped, if its own clock was steady. A peer and an origin that froze for equally long then
acquitted each other (5005879). Now only an origin that has *lost* time is marked down, since nothing that befalls our clocks looks like that.

The rest were about finding a first route. Trials (48fe7aa, `X=`) ran 87 hard seeds with three or four random streams each. A difference under about 7 is noise.

| change | late refusals, of 261 | kept |
| --- | --- | --- |
| none | 45 | |
| `s`: a newcomer seals again only when a block has come. Idle seals had much of a slow origin's line (6004645) | 42 | yes |
| `s`, and a lonely peer beside an origin keeps calling its silent contacts. It was the only bridge, behind a NAT (5004865) | 38 | yes |
| `s`, and a peer whose clock is disputed dials the origins every T/2, however crowded it is (6009305) | 39 | yes |
| `s`, and whoever answered last is called first | 44 | yes, once 7003031 had shown the same fault as 5002196 |
| `s`, and twice the dials while there is no route | 40 | no: it adds nothing to the others |

With the first three together, 50 of 348 were late, for 62. With twice the dials as well, 52, or 50 if only disputed peers hurried.
**When every peer was given every address, those 52 fell to 27.** So about half of what is left is a path that nobody was told of.

## What remains

| cause | seeds |
| --- | --- |
| The only relay that is up is not among the two of its group that a peer was given, and no honest peer can tell it. The checker counts that path | 5002506, 6004344, 8002823 |
| The only bridge is behind a NAT, and was never told of those beyond it | 5002139, 5006604 |
| Some thirty handshakes reach one slow origin or relay at once | 5003637, 5003670, 6009386 |
| Mirror images. A wrong peer hears one right origin and one that is wrong by as much. A right peer would hear the same from the same two, and must be served | 5005386, 3003762 |
| A peer seals with two origins, and only a third could settle it. Asking all while they disagree should mend the first seed. Believing the majority should mend the second, but not the third | 8002361, 7001771, 8005271 |
| The right origin is in reach only through the wrong one, and origins relay no seals | 5005143 |
| An origin thawed with its honest neighbours dead. It cannot know that it froze, though the checker counts their votes against it. A change to the checker was rejected in review as too loose | 2202, 6007669 |

[The figures on fresh seeds](proofs-behind-notices.md#figures) are with the other promises'.
