# Symmetric NATs

**The problem.** In `scenarios/home-networks.toml` half the players are behind symmetric NATs. They could link only with the five
sources, so their own uplinks lay idle, and the sources needed 84 s to send them their copies. The launch scored 5.1 to 5.3, with a
median wait of 65 to 75 s against 36 s without NATs. No way of sharing out the sources could have mended that.

**The design** is in [docs/networks.md](../docs/guide/networks.md). The symmetric end opens many ports and the cone looks for one, as
Tailscale's "How NAT traversal works" describes. An origin permits each such scan over UDP, and QUIC starts only on the path that is found.

Real launches here ran on a machine that was busy with other work, with one seed each. Treat their last digit as noise.

| `home-networks`, real processes | median wait, s | score | the worst group but the satellite's |
| --- | --- | --- | --- |
| before | 75 | 5.14 | 3.64 |
| with scans | 40 | 4.04 | 1.93 |
| and the new scheduler, which mended long paths | 38 | 1.87 | 1.91 |
| and the final budgets, on a busier machine | 42 | 1.93 | 1.97 |
| no NATs, on a machine as busy | 37 | 1.83 | 1.83 |

With every rate and the patch divided by four, so that the machine kept up, seed 21 scored 1.69 with a median of 35.3 s. Without NATs
it scored 1.54, with 33.8 s.

## How to send a probe from QUIC's socket

A cone's probes must leave by the socket whose outside port the other end knows, and iroh gives no access to it. We decided among
these from iroh's source, and built only the last.

| option | why not |
| --- | --- |
| Advertise hundreds of ports to iroh's own hole punching | Its addresses belong to the endpoint, so every neighbour would probe them, and nothing could ration that. |
| A second socket for punched links, as a custom transport | Its outside port must be learned too, so every origin needs a second UDP port. A studio that forgot to open it would silently lose all scans. |
| Carry everything over a custom transport | iroh never forgets a custom address, so strangers could fill its memory. |
| **Patch iroh to let other datagrams share its sockets** | It is one more vendored crate, for about sixty lines. |

The symmetric end's extra sockets are a custom transport, which shows iroh only the peers that it has probed.

## Punch first, or link first

We first meant to open a relayed link as before, and to scan over it. But a permit must name both ends to be good for one use, and
most players in a large launch have no link to an origin on which to ask for one. Once permits travel as datagrams, the relay adds
nothing to first contact. So a player now holds no TCP connection to an origin, and a dial costs the origin four small datagrams and
not a handshake of 8 KB. The price is that a dead origin is noticed after about 3 s, where a reset connection showed it in 0.4 s.
Callers that hear nothing ask the other origins, and their own seeders.

The origin waits for the callee's reply before it permits the caller. That costs a round trip, but in one launch 904 calls went
unanswered, against 444 scans that hit. Each of those could have been a whole scan of a player that had left.

## The budget, and who pays

With *m* ports open, a scan takes 64,512/*m* probes on average, and every probe holds an entry in a router for 30 s. Mappings cannot
be used again for another peer, since both kinds of NAT tie them to the destination. Only the sockets can.

Simulated `home-networks`, seeds 1 to 4:

| ports opened | cone's budget | symmetric end's | scores | mean of the median waits, s |
| --- | --- | --- | --- | --- |
| 256 | 1,024 | 1,024 | 2.02, 2.07, 1.93, 2.00 | 39.7 |
| 256 | 2,048 | 2,048 | 1.78, 1.77, 1.56, 1.79 | 33.9 |
| 256 | 3,072 | 2,048 | 1.68, 1.66, 1.54, 1.66 | 34.2 |
| 256 | 4,096 | 2,048 | 1.69, 1.61, 1.56, 1.70 | 35.3 |
| **192** | **4,096** | **2,048** | **1.65, 1.62, 1.52, 1.63** | **33.2** |
| 256 | 4,096 | 4,096 | 1.64, 1.61, 1.48, 1.62 | 32.7 |
| 256 | none | none | 1.59, 1.48, 1.45, 1.52 | 32.5 |
| no NATs | | | 1.56, 1.49, 1.44, 1.51 | 32.4 |

What is left of the gap is thus all the budget's. We kept the symmetric end at 2,048, since carriers ration ports: one vendor's worked
example gives a subscriber 1,000, and about 4,000 at most. A home router's table is larger (30,720 on one OpenWrt box), so the cone
pays more. We have tested neither, and an old router with 4,096 entries would fill. In a download of an hour the budget does not
matter, as links last.

In the last real launch a scan cost the cone 388 probes on average and the symmetric end 177, and the median one took 0.68 s from
the dial. 11% missed, where chance alone gives 5%. Only 3% tried all their ports, so we think that the budget cut the others short.

**A target** is protected by the origin's ration. In `cargo test -p patchswarm-net --test links scans`, sixteen attackers behind one
address call thirty players. With the first budgets the kernel counted 16,497 probes there, where the players' own limits allowed 46,000.

## Serving first those who have nobody else: no gain

Commit fd1afdd has sources give four times the share to a neighbour that says it is behind a symmetric NAT, up to the cap that any
claim of a long wait already earns. Simulated, with budgets of 2,048, seeds 1 to 3:

| | scores | median waits, s |
| --- | --- | --- |
| no preference | 1.79, 1.75, 1.65 | 35.1, 35.0, 33.3 |
| at sources | 1.79, 1.92, 1.70 | 35.2, 34.8, 31.6 |
| at every peer | 1.78, 1.93, 1.75 | 35.8, 33.8, 31.2 |

Shares already follow the expected wait, so those players took 60% of their blocks from sources and the cones 13%. A preference by
kind also favours the symmetric players who are ahead. We removed it, and so did not test it against liars.

## Wrong guesses

- We scanned each address in a fixed order, so that scans for several players behind one carrier would share mappings. But a
  second try within 30 s meets the same open ports, and would miss again for ever. We saw this by reading, not in a run.
- A scan that missed fell back to the relay. At one in twenty, a full launch would then hold tens of thousands of TCP connections again.
- Callers could at first use the budget only while all of it was under three quarters full. A peer's own dials then cut their scans
  short, and 22% missed.
- Players seemed to need 116 MiB after this change. The lab was counting its own memory at the fork. They need 39.

## A test that failed now and then

`routers::symmetric_nats_keep_players_apart` failed in a full test run at `c1df9a1`. It had passed at `e7457a1`, and the protocol did not change between them.
Players supplied 17.7% of the blocks, and the test allows 15%. Everyone saved the patch and every promise held.

One player received all of those blocks, through the relay. It had throttled its own downlink by mistake, and so looked starved.
[The test was right, and the fault is mended](why-promises-were-late.md#faults-of-real-launches).
