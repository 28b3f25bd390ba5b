# What thousands of tickets can do

## The problem

Our launches gave attackers 5% of the peers, which in a test is a handful. In the full launch 5% is 12,500 tickets, and one ticket can call any number of
peers. An independent check found three attacks that need only a *number* of tickets, whatever the size of the swarm. We built an attacker that uses
thousands from one process ([docs/attacks.md](../lab/attack/README.md#attackers-with-many-tickets)), and it reproduced them.

| attack | how we measured it | before | after |
| --- | --- | --- | --- |
| 270 tickets hold every source's places | `patchswarm-lab sim scenarios/hoarders.toml`; 1.25 without them | score 3.80, and two players never save | 1.36; with the later block trade 1.31, against 1.28 without them |
| attackers fill an origin's address book | the test `attackers_are_at_most_twice_their_share_of_an_origins_introductions` | 71% in the independent check | at most twice their share |
| gossip aims players at a third party | `patchswarm-lab run scenarios/gossip.toml`: bytes that it got for each that the attacker sent | 86 | 0.64, and 0.52 in a later run |

## Places

A full peer used to evict a link that had been idle for 4T + 12 s, and a new link from the same key started with a new clock.

**Keeping that clock by key is not enough.** A hoarder then takes one block before it runs out, which costs it almost nothing. Half of the lab's hoarders do so.
We considered comparing each link's rate with the mean, but when hoarders hold every place the mean is their own.

**So a place is charged by the second, and use pays it back.** A link is in use while a request stands on it, or while it carries 250 kbit/s. What is not paid back is the
key's idle time, which it keeps between calls. A caller takes the place of the idlest link if that has more than twice its own idle time, plus two seconds.
To hold every place, attackers must now really take the seeder's uplink.

**They could.** The full launch's attackers have enough downlink for 78% of the seeders' capacity, and an attacker that downloads looks like any player. What tells
them apart is that each calls thousands of seeders, where a player calls four. No seeder can see that. So each ticket has a *rank* at each source, a hash of its signature and the source's key,
and the better rank wins among busy links. An origin introduces a player to six of the fourteen seeders at which it ranks best. With 8,000 seeders that puts
honest callers in the top 0.2%, where a seeder finds about 22 of the attackers' tickets. The ticket's signature is used because a key can be chosen, and a signature cannot.
A test shows this for 401 seeders and 800 busy attackers. **It has not been run in a launch**, since it matters only with hundreds of seeders.

**Real processes found one more cost.** With 24 players, two seeders and 270 hoarders, waits were 14 to 16% longer, though the sources lost only 3% of their uplinks. The hoarders were most of the origin's
list, so players spent their links on them and had nobody to upload to. Keys that only hold a place are now named last (`c45c60d`). The median wait was then 21.3 s against 20.6 on loopback,
and 22.3 s against 21.7 on shaped links: one run each, on a busy machine.

## The origin's address book

The book had 16,384 entries and evicted at random, and every call put the caller in again. Attackers keep calling and players do not.

| option | why not |
| --- | --- |
| the same book, entered only at a ticket's first call | 12,500 first calls at once still own it for the next minute |
| an even sample of every ticket that has called | never worse than their share, but late in a launch it names mostly players who have left |
| **an even sample of the newer half** | at worst twice their share of the tickets that have called, at any moment |

An origin now lists every ticket, in about 35 MB for a full launch. It also stops naming a neighbour that has exited, which it used to do for ever.
If the attackers come before everyone else they *are* most of the tickets that have called, and the first players hear mostly of them. Those players still get six true seeders.

## Gossip

An unanswered dial sends 7 KB, and naming an address takes 40 bytes. A limit on each introducer's failed dials in all would strand honest peers: behind a partition,
most of what an honest neighbour names cannot be reached. So the limit is for each *network* that an introducer names (a /24, or a /48), and is three times the bytes that it has sent us.
Its handshake pays for one dial to each. Honest neighbours name many networks, and pay for more with their blocks and pages.

Writing the test showed two more ways in. A contact that answered through a relay kept its false direct address, which then counted as our own knowledge. And gossip that was
saved across a restart came back as the launcher's. Both are closed. A third party with many /24s can still get one dial to each, for one handshake. And we count a handshake as the 3 KB that ours costs, so an attacker that trims its own gets a little more than three times for that first dial.

## What else 12,500 tickets can do

| | what stops it | what is left |
| --- | --- | --- |
| take the seeders' uplinks by really downloading | ranks keep honest players in; a key that has had a whole patch from a seeder goes last there | they share the places that honest players leave free, about a third, and get [about a fifth of the uplink](bugs/attackers-that-download-take-a-third.md) since seeders serve by rank |
| hold the places of players (`hoard-all`) | idle time, as at sources; links that a player dialled are never given up | a leech that keeps asking keeps its place, though it is served last |
| hold the 16 places for peers that no origin answers | a queue | 1,024 tickets fill one peer's queue. That peer's guests must then find another way in |
| make handshakes, to use up a slow uplink | only the transport's pacing: a key is known only after its handshake | 20 calls a second fill 0.5 Mbit/s. This needs no ticket either |
| have themselves expelled, one after another (`burn`) | each costs a ticket | every peer carries a name for each |
| outvote an origin's clock | an origin that doubts its clock refuses nobody; ranks keep their share of its places near 5% once it is full | wrong clocks pass meanwhile, unless another origin or the seeders agree with it |
| ask about blocks that do not exist (`inquire`) | one budget for all accusers that have not been right yet | honest first-time accusers share it |
| make a peer forget their misconduct | a peer remembers 16,384 keys | on an open patch, nothing: tickets are free there, and none of this page holds |
