# Servers in containers

**The problem.** Three ordinary ways to run a server switched off the swarm or a seeder, while `/health` was clean. It checked the process, and not the path. [The guide](../docs/guide/deploying.md) says what an operator now sees.

Each row is one run of real processes in network namespaces, with the rules of nftables that imitate the set-up. Six players behind cones fetch 8 MiB from 20 Mbit/s of servers, which takes 7 s and 2 copies when nothing is in the way.

| set-up | copies sent, before | after | the last wait, before | after |
| --- | --- | --- | --- | --- |
| one origin, with only TCP published | 6.3 | 1.9 | 24 s | 8.3 s |
| two origins, one behind a balancer that rewrites addresses | 4.8 | 2.4 | 16 s | 8.3 s |
| one such origin, and a public seeder | 6.3 | 3.0 | 43 s | 10.5 s |
| one such origin alone | 6.3 | 6.3, with a warning | 21 s | 21 s |

A seeder in a cluster had sent nothing in 30 s to four players behind symmetric NATs. It now serves all four, with no option.

## A balancer

We had taken this for a fault of that origin alone. But its sighting disagreed with the healthy origin's, so every player took itself for symmetric, and one bad origin spoiled both.

| how to detect it | why not |
| --- | --- |
| The origin counts callers from private addresses | The studio's own seeders often call it over a private network, and so does a whole launch in an office. |
| It compares with its address in the manifest | The same seeders would still raise it. |
| **The player says that it asked a public address, and was seen at a private one** | Anybody can say so, so most callers must come from the addresses that are named. |

The origin cannot learn a player's address by itself. Cloud balancers' headers for that differ, and few have one for UDP. So players turn to a server that sees them.
A seeder is hidden too, and gets round that by a knock at its own public address, which leaves the cluster by the ordinary way out.

**The limit.** All hidden callers share one address's rations of entries, calls and handshakes. Lifting those for an address on its callers' word would lift them for any attacker.

## Only TCP

The origin could punch out from its container, but the players' first datagrams have by then taken its port on a host that [tracks strangers](repairing-paths.md#nats-that-track-strangers). We did not build that.
Players need the origin only as a rendezvous, and a tunnel shows their IP addresses. They name their own ports, which most cones keep.

Players could simply try requests in every tunnel. But those with no UDP would then keep a connection open to every healthy origin for good. So the origin invites them, and only while it has heard no UDP at all.
Its own probe of its address is no evidence, since that may pass through loopback and miss a cloud's firewall.

## A seeder's address

A seeder's word would let a hostile one aim the swarm's probes, so the home knocks at the address and wants the cookie back, as for IPv6. The same knock, at the seeder's own port, finds a forwarded port with no option.
The seeder keeps its home and its true kind of NAT. Calling itself public would have made its own calls fail, since they do leave from random ports.
