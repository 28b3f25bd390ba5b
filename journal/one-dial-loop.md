# One loop that dials

## The problem

A peer looked for neighbours in eight ways, each added for some failing seed. The address book had three selectors, each with its own back-off, and "I am cut off" had six names.
An independent reading found that two of the eight bypassed the limit on dials. The limits also assumed short paths: three handshakes at a time, none counted on for more than 0.8 s,
and only one at a time after any that took 0.6 s. A handshake over a satellite, or through a symmetric NAT, always takes longer than that.

## What it is now

One loop works out which links the peer lacks (origins, seeders, players, a route), and dials the best candidate that is due. [The specification](../crates/protocol/src/mesh/mod.rs) has the figures.

- **One pace.** We considered keeping a limit on handshakes under way, which adapts to a slow uplink by itself. But it cannot tell a slow uplink from a long path, and ten links at three
  a time take a satellite player six seconds. So the limit is on dials that *gain nothing*: twelve an interval. A dial that brings a needed link is free, so a newcomer makes all of its own at once.
  The transport, which knows the uplink, still spaces their packets.
- **One back-off**, shared by origins and contacts, which depends on how the last dial ended. Urgency only scales it.
- **Patience is measured.** A dial is counted on for twice as long as this peer's handshakes take. The same figure widens the time-outs for a hello and for crossed dials.
- **Pairs that cannot meet are not dialled**, unless direct links bring almost nothing, and introductions name them last. Symmetric players had opened about 40 relayed links each.

Gone: a list of former parents, a separate exploring dial, the rule about slow handshakes, and the difference between being stranded and having no route.

## What it did

Simulated, on a shared machine, at `47e0c78` and its parent. The aim was the same behaviour from less mechanism, and that is what these show.

| | before | after |
| --- | --- | --- |
| stress launches that fail, of 2,000 from seed 100000 | 13 | 14 |
| `launch-100`, score on two seeds | 1.154, 1.158 | 1.153, 1.147 |
| `slow-crowd` | 1.281, 1.307 | 1.291, 1.307 |
| `slow-witness` | 1.386, 1.404 | 1.364, 1.408 |
| `waves` | 1.331, 1.301 | 1.317, 1.321 |
| `home-networks`, before the simulator had symmetric NATs | 2.85, 2.80 | 2.73, 2.87 |

One of the two runs of `slow-witness` after the change broke 4a: a player left with evidence that it had not handed on.

## How many links

**More players did not help.** `home-networks` is short of uplink, not of links. These are mean scores of four seeds, simulated at `87cd270`; seeds differ by 0.07.

| | score |
| --- | --- |
| six players dialled | 1.744 |
| ten | 1.771 |
| twelve, for a player that is behind its neighbours and has room on its downlink | 1.751 |
| a link that has given nothing for an interval counts as half | 1.730 |
| a peer that runs out of candidates also asks an origin (kept, since only an origin knows who has left) | 1.734 |

**More seeders help a great deal, when they have nobody else to serve.** In `many-seeders`, three fast players left most of forty seeders idle, and scored 2.22 and 1.98.
A player cannot find that out by trying, since another seeder always makes *it* faster, at others' cost. Everyone would end up at the limit. So a seeder says how many takers it has,
and a player with room on its downlink doubles its seeders while they have fewer than six. That scores 1.25 and 1.27. In a crowded launch a seeder has over a hundred, and nothing changes.

## Near neighbours

An origin names the two players whose addresses are closest to the caller's, and the caller dials them besides its six random ones. We chose addresses over round trips because they are known before a dial,
and because a peer cannot lie about one. Attackers can really be near, and then have those two links and no more. This is also how two players behind one router find each other.

The gain is modest: in one run of `home-networks`, the share of players' blocks that stayed within a site rose from 47% to 51%. With this and the change to seeders, six seeds scored 1.77 against 1.75,
with a median wait of 34.8 s against 35.0. We have not measured how much of the patch two players in one home then fetch twice.

## Wrong guesses

**Equal turns starved the search.** At first the wants of a remote peer took turns under the one pace, so two dials in three went to fresh gossip about seeders and players. In seed 300738 a contact that
the launcher had given was dialled once, a moment before it was up, and not again for eight seconds. A remote peer now spends every dial on its search, which links it to everyone anyway.
Seed 301079 showed an older gap: an origin that came back dialled only players, and the seeders, who had another origin, were in no hurry to call it. It now calls seeders too.
With both (`449ebb4`), 9 of 1,200 fresh stress launches failed, against 13 before; that difference is within chance.

**A newcomer is not cut off.** We dropped the rule that says so, since the pace seemed to make it needless. The first test of a long path showed why it was there. Every newcomer lacks a route until
its first stamp, so it spent a third of its first dials on anyone at all, including peers that it could not meet. It is back, as one interval after the first answer from an origin.
