# Blocked UDP, port mapping and housemates

[docs/networks.md](../docs/guide/networks.md) says how each of these works. Timings are from single runs on a busy machine.

## A stranger could take an origin's descriptors

iroh's relay server accepts any number of callers, and after the WebSocket upgrade it waits for ever for their key. With 512
descriptors and 800 idle callers, an origin served nobody. A limit on callers would only have let the first strangers keep the
places, and keys cost nothing. So we accept connections ourselves, keep 256 descriptors back, and when the rest are taken close the
oldest connection of the address that has most. The library still does the handshake and the forwarding.

## Blocked UDP

A second transport on TCP would have needed its own encryption, lanes and pacing. Every origin already had a relay, so a source
now joins its own, and QUIC runs through that. Seeders run one too, since origins have room for only 256 neighbours.

A lone player with a 150 Mbit/s downlink, 30 ms away, fetched at about 140. We had feared that QUIC inside TCP would be far slower,
but have not tried it on a lossy path. The first version took 4.7 s to start, for two reasons. The first dial waited out its 3 s on
UDP, and now starts again after 0.9 s of silence. And the link counted as relayed, which makes the protocol wait 3 s before it uses
one: iroh had added a slash to the URL by which we knew it.

## Port mapping and IPv6

Five players behind symmetric NATs fetch 8 MiB from an origin with 8 Mbit/s:

| way round | wait, s |
| --- | --- |
| none | 51 |
| PCP | 12 |
| NAT-PMP | 13 |
| UPnP | 13 |
| IPv6 | 12 |

At first PCP and NAT-PMP gave no gain at all, though the router had granted a port. The `portmapper` library asks by all three
protocols and waits a second for the one that is not served. By then the players had linked through the relay, and stayed there.
We now run one client for each protocol, and also offer the port to iroh, which can then move a relayed link onto it.

`miniupnpd` is said to forward nothing if its outside address is a private one, so the lab's internet is 11.0.0.0/8, inside its namespaces.

## Two players behind one router

[Near first](near-first.md) has since replaced the alternate generations.

`cargo test -p patchswarm-lab --test household -- --nocapture` counts the bytes that cross the router, in patches. One copy with
its headers is about 1.08.

| | patches |
| --- | --- |
| linked on the home's network, with nobody else in the swarm | 1.23 |
| the same, while four others fill the home's uplink | 1.73, 2.04, 2.08 |
| and their link has its own pacer | 1.59, 1.61, 1.70 |
| and they take alternate generations | 1.15, 1.20 |

The first row nearly fooled us. With no other taker, the one pacer saw no queue and sped up. With takers it held the housemate to
the speed of the uplink. We then expected the second pacer to be enough. But both players choose the rarest generation among the
same neighbours, and often chose the same one: a block is announced only once it has been checked.

We did not build discovery by broadcast. The origin already sees who shares an address, and a broadcast would tell a café's whole
network what is being downloaded.
