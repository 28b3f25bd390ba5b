# Stamps, keys and tags through neighbours

> **Partly replaced.** The notices of the last section gave way to [One log of culprits](one-log-of-culprits.md).

## The problem

Every peer needs a stamp, a key and some tag pages every interval. Four origins cannot keep 250,000
links, a peer may be four hops from one, and any relay may be hostile.

## The choice

These were weighed on paper; only the last was built.

| option | why not |
| --- | --- |
| every peer linked to an origin | the origin's cost grows with the swarm, and a peer that cannot reach one is out |
| a fixed tree for each origin | four trees to keep up, and failover is a protocol of its own |
| the parent is whoever brings the key first | an attacker can be first with keys and drop seals |
| flooding seals | batching hides duplicates, so a flood never ends |
| **a seal names no origin, and climbs by distance** | |

A neighbour's claimed distance earns it a try, and only a valid stamp keeps it. Each seal goes to two
parents. Whichever origin answers names the chain, and keys and pages follow the stamp's path. When an
origin dies nothing is switched over: the next seal reaches another.

Every batch includes the relay's own nonce. That was meant to keep roots unique, and it also means
that a relay is sealed for free.

A page is one generation under one key, not several keys as first planned. A peer then fetches
nothing that it will not use, and the origin still tags four keys to each read.

## What it costs

With every peer's own stamp, pages and gossip counted, a player's overhead is 0.4% in `launch-100` and
1.7% in `kestrel-200` without attackers, where blocks are a quarter of the size.

## Mass conviction

Proofs are announced to all neighbours and pulled from one. For 500 culprits at once, announcements
alone would be 384 KB from each peer, six seconds of the slowest uplink, on the lane that stamps use.
So announcements are capped at 16 an interval, and origins sign notices that follow the keys down.
A notice only suspends; the proofs follow at leisure, and a suspension without one lapses.
