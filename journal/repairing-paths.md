# Repairing paths, and finding more of them

Troubles from other tools' public reports were tried on the real programs, in network namespaces. This page is about those that concern paths. [The specification](../docs/spec/transport.md#nat-traversal) has the rules.

## A new outside port

**The problem.** A carrier gave a player another port in the middle of a download. Its neighbour's NAT dropped all that came from there, and the line was idle for 16 s, until the link had timed out and a new one was dialled.

| option | why not |
| --- | --- |
| A shorter timeout | Links on satellites and swamped lines would end for nothing, and a new link loses what was asked for on the old. |
| Either end calls when a link falls silent | Most silent neighbours have crashed. Each would cost every neighbour a call, and a hostile one could have us scan again and again. |
| The neighbour's home tells it where we have gone | It would have to know our links. |
| **The end that has moved calls, and the link is kept** | It must first learn that it has moved. |

We built only the last. Silence costs one renewal at the home, and only a changed sighting starts any calls. Before it calls, the player asks a second server, since with one sighting a cone that has a new port looks symmetric,
and would scan for every neighbour. The same trial now shows one slow second, with real processes.

**Wrong guesses.** We had thought that following a new address needed no change. But a response went only by the usual path, which is dead if both ends have moved, so it now also goes beside a challenge.
And a link that fell silent in its first second never raised the doubt, which a test with no origins showed as a repair after 12 s.

**The limit.** A busy link takes three timeouts to notice, two round trips to the servers, one and a half for the call, and about two for the probe and the challenge. An idle player learns of its move only when it sends something,
which each link does every 5 s. Behind a symmetric NAT each repair is a scan, and the router's budget allows about ten.

## Dead addresses of a name

**The problem.** Addresses were sorted and tried in turn, so every player began at the same dead one. With a round trip of 30 ms, a wait of 0.4 s became 6.2 s beside two dead addresses, and 14.7 s beside five.

Handshakes are staggered by 250 ms, as in RFC 8305. That alone would cost a player 0.6 s on average beside five dead addresses. But a `Look` is 48 bytes, so it goes to all addresses at once, and the dial takes up whichever answers.
The wait is now 0.38 to 0.44 s beside none, two or five (four players each, real processes).
IPv4 and IPv6 are still not raced against each other. A player that reached its origin by IPv6 would be known by an address that most others cannot call.

## NATs that track strangers

**The problem.** Every router in the lab dropped strangers' packets before it had made a record of them. A plain Linux NAT has no such rule, and an early probe takes the port that its answer needs.

**First design: order the probes** (the commit "Open a NAT with probes that expire on the way"). Every cone opened its NAT with a probe of a small hop limit, and sent whole probes only once the other end had done the same.
A cone whose scans had missed twice asked the symmetric end for such openers too. It needed no test of the NAT, and it punched two tracking cones. But its scans never hit, even with openers.

We had assumed that a clash spoils one pair of addresses for 30 s. It spoils the socket. Linux gives a new flow the outside port of the newest flow from the same socket, so after one clash every later
destination sees the new port, while the home goes on seeing the old. One scan, one stale dial or one neighbour's change of port would have ended all of that player's punching.

**Second design, which stays: know, and use a spare socket.** A server knocks at an unused socket's port, and that socket then asks what the server sees. A changed port means that the NAT tracks.
Such a NAT keeps ports, so the peer can name any of its spare sockets' outside ports without asking anybody. A clash then costs one socket of 192. Pairs in which neither tracks meet exactly as before,
where the first design had cost all of them the early probe that needs no origin.

Five players behind such NATs took 5.4 copies from the origins and waited 46 s. They now take 1.9 and wait 16 s, as they do behind routers with the rule (one run each, real processes).

**The hop limit.** The usual advice is 2, which does not pass a container's or a virtual machine's NAT and a router behind it. A ladder of limits would need both ends in step. We take half of the hops to the home, from 2 to 6.
That is a guess about real networks, and is tested only on imitated distances.

## IPv6 under origins that have none

**The problem.** To keep [a caller from aiming probes at a stranger](bugs/a-caller-aims-probes-at-any-ipv6-address.md), a home passed on only IPv6 addresses that had answered it. So under origins with only IPv4,
two homes behind carriers' NATs were left with the relay.

With no third party that has IPv6, one of the two must send to an address that nobody has seen. We weighed three ways, and built the last.

| option | why not |
| --- | --- |
| Another player as the witness | Players' IPv6 is behind firewalls, so the first pair has the same problem. |
| Both ends probe, within a ration | Any stranger can call, so it could again make any player send. |
| **The callee sends an opener, and only the caller sends probes** | A player that answers calls can still name a bystander. |

A stranger who calls draws one opener, which expires within six hops. One who is called draws three probes of 66 bytes for each reply of 76, and only from peers that chose to dial it. Each home also rations the /48.
Homes that have IPv6 prove addresses as before, and pairs that can punch by IPv4 are told none.

**The limit.** If the callee's firewall lies beyond its opener's reach, the meeting fails after 2 s, and goes on to a scan or the relay.
