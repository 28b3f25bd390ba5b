# Players behind NAT

> **Partly replaced.** First contact through the relay gave way to the design in [Symmetric NATs](symmetric-nats.md).

**The problem.** Most players sit behind a home router, and must still be dialled, with no outside
service. iroh punches holes, given a relay for first contact and each side's outside address. Left
to itself, every peer joins a relay and probes all relays about three times a minute. A few origins
cannot do that for 250,000 players.

**The design** (`crates/net/src/nat.rs`).

- An origin serves an iroh relay on TCP, at the port number it has on UDP. It is plain HTTP: what it
  carries is encrypted from end to end. Each client's rate is limited, and the runtime can refuse keys.
- An origin tells each caller where its packets come from, on the link itself. This is believed only
  from an origin's address.
- A peer that hears its own address does nothing more. One that hears another offers it for hole
  punching, and joins the nearest relay. iroh is then told to forget the relays, which ends its
  probes, until that connection breaks.
- Names are looked up by the operating system. iroh's resolver can fall back to public servers.

**Not chosen: QUIC address discovery**, iroh's own way to learn the outside address. We decided from
its source and did not measure it. It needs a second UDP port, a certificate and another handshake
for each player. And it runs only once relays are configured, when iroh also picks a home relay,
which it never gives up: so directly reachable peers would hold a connection too.

## Measured

`cargo test -p patchswarm-net --test links nat -- --nocapture`, as root, with nftables NATs that let
in only replies. One run, with no added delay; times are from the dial until the final path is in use.

| caller | callee | path | time |
| --- | --- | --- | --- |
| cone | cone | punched | 19 ms |
| public | cone | punched | 40 ms |
| public | symmetric | punched | 40 ms |
| symmetric | public | direct | 8 ms |
| cone | symmetric | relay | 9 ms |
| symmetric | symmetric | relay | 9 ms |

Punched links carry data both ways after the origin is killed. At a limit of 8 Mbit/s, 4 MB through
the relay took 4.08 s. When a peer's relay died it was on the other origin's in 0.36 s, and a dial
that named the dead relay beside a working address took 10 ms.

## Relayed blocks are a loss

A launch of 32 MiB with one origin (40 Mbit/s up) and twelve players (20 up, 100 down), links shaped by
the kernel, one run each on a busy machine:

| players | relay's limit for each client | score |
| --- | --- | --- |
| no NAT | | 1.27 |
| 10 cone, 2 public | | 1.25 |
| 6 cone, 4 symmetric, 2 public | 50 Mbit/s | 4.08 |
| the same | 2 Mbit/s | 2.43 |
| the same | 0.5 Mbit/s | 2.29 (public players 1.25) |

We had taken a generous limit to be harmless. But relayed traffic fills the origin's uplink, and being
TCP it makes the origin's own pacer yield. The limit is now 2 Mbit/s, and `--relay-mbit` changes it.

The protocol is now also told which links are relayed, and asks them for blocks only while direct
links bring less than 1 Mbit/s (`transfer/download/relays.rs`). A rate decides, and not silence, or one
neighbour's trickle would keep a peer off the relays. On the mixed launch, three pairs of runs side by side:

| | scores |
| --- | --- |
| relayed links asked like any other | 2.19, 2.25, 2.25 |
| only as the last resort | 2.06, 2.16, 2.19 |

We had expected far more. But the score's bound does not know who can reach whom. The four symmetric
players can take blocks only from the origin and the two public players, 80 Mbit/s in all, which must
also give the cones one copy. That takes 16.8 s at best, a score of 1.47. We have not found where the
rest goes: the cones, which could trade among themselves, finish as late as the symmetric players.

With eight symmetric players, a 10 Mbit/s origin and nobody else, every byte crosses the origin's uplink,
relayed or not. They received 6.9 Mbit/s between them, with and without the rule.

## Limits

- iroh keeps the relay path of a punched link as a backup, pings it every 5 s, and offers no way to
  close it. A public peer that dials one behind NAT therefore holds a relay connection meanwhile.
  What that costs an origin in a full launch has not been measured.
- A firewall that drops strangers' packets without translating addresses goes unnoticed. Such a peer
  can dial, but cannot be dialled.
- A peer learns that it is behind NAT only by reaching an origin.
- Relayed traffic does not pass the origin's pacer, and does not count against its `--up-mbit`.
- A key is checked when it connects to the relay. One that is expelled later keeps that connection,
  but no honest peer will link with it.
