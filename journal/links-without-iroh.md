# Links without iroh

**The problem.** Since [frames went beside QUIC](packets-beside-quic.md), iroh only shook hands, owned the sockets and forwarded through a relay. For that we carried
115,000 lines with 23 [patches](patching-quic.md), of which five mended aborts that any caller could cause. An idle link took 113 KB, of which our channel was 2.6. Each
link had two pings, two address checks and two byte meters, and a source was a TCP client of its own relay. No upstream release had the mends.

## What it gained

The callee's figures are for 300 callers on loopback, with a counting allocator and the thread's own processor time, sockets and tasks included. Both builds ran side by side,
in the dev profile, on a machine with a load of 45 to 190. So the times are high, and only their ratios mean much.

| | before | after |
| --- | --- | --- |
| heap of an idle link, at the callee | 113,590 bytes, 3 tasks | 7,897 bytes, 1 task |
| the callee's time for a handshake | 1,380 to 1,720 µs | 525 to 700 µs |
| its time for an idle link, each second | 74 µs | 10 µs |
| binding an endpoint | 12 ms, 3.2 MiB | 3 ms, 2.0 MiB |
| crates in the command's build | 344 | 237, of which some came with other work |
| round trips before a caller's first frame, by UDP | 1, or 2 with a Retry | 2 |

The target for a handshake is 300 µs. The `quick` profile gave 550 to 790 on that machine, so this is not shown, and needs a quiet one. A test holds an idle link under 15 KB.

The last row is the price. `bench/paths/lone_player.py` ran once on each of three paths, with the old release build beside the new dev build:

| Mbit/s, round trip, loss | before | after |
| --- | --- | --- |
| 40, 60 ms, 1.5% | 28.2 s | 28.5 s |
| 40, 60 ms, 5% | 29.4 s | 29.5 s |
| 60, 550 ms, 0.5% | 33.1 s | 34.7 s |

## The handshake

| option | verdict |
| --- | --- |
| Plain quinn, dropped once its keys are exported | It keeps a whole QUIC parser open to strangers, and we would still write the relay's client. |
| Noise IK | Smaller, but slower in a trial (250 µs against 165), and it needs a second kind of key. |
| rustls's QUIC interface | It hands out bare handshake messages, so the caller's key would travel in the clear unless we sealed them ourselves. |
| **rustls with its ordinary records** | Each flight fits one datagram, so there is nothing to reassemble, and all cryptography is the library's. |

**A cookie, always.** QUIC asked for proof of an address only when places were scarce, which saved a round trip and let forged calls hold state. One round trip
with no state would need the callee to replay its own TLS from a seed, which is cryptography of our own. A cookie could ride on the probes that punch a hole; that is not built.

**Only the caller repeats.** The callee then has no timer, and what it sends is bounded by what it is sent. Each call carries a count that its answer repeats. Without that a
satellite link, whose first answer comes after the first repeat, would be measured at a third of its round trip.

**Padding stays**, though a cookie needs none. A path that drops packets of 1,200 bytes must fail in the handshake, where the dial turns to TCP, and not at the first block.

**The last flight is read in the socket's task**, so the packets behind it find their link. That replaced a queue of up to 1,024 packets with unknown ids.

**Other versions.** The header is RFC 8999's, so the old program answers our call with version negotiation and we need no code for it. We guessed that the reverse would
work too. It did not: a real player of version 2 said "UDP is blocked". It names the true cause only for a TLS alert, so `version_two.rs` sends it one.

## Sockets

quinn-udp was the first choice, and passed every test on Linux. Under Wine 8 no socket could be set up: it asks an IPv4 socket about `IPV6_V6ONLY`. noq-udp, its fork, does not, and
also knows that Wine reports wrong local addresses. So we use that, unpatched. Either library turns batches off for good after one `EINVAL`, which a stranger's address can cause, so we keep
that count ourselves.

iroh watched the system's routes, with code for each system. We ask once a second which address the default route would use, which is two calls and the same everywhere.

## TCP

A tunnel needs no key, since the link's handshake proves one. Its path is the connection, and a link follows a new connection by the same challenge as a new address. That
also ends the need to bind a client's signature to a URL, for which a relay had to know all its own names. A relay's client signs for the owner's key instead.

Frames are at most 1,504 bytes, so a frame that is half read needs no budget. The receiver pays for what waits for it.

The first siege held, but sources answered only 14 of the thousands of stalled callers, and newcomers without UDP took 10 s. A ping cost its sender 16 bytes of its limit, and the source
a system call, and a buffer of them was read without a pause. With a price of 4 KB and a pause, the same siege had 3,161 such callers answered, and every newcomer took 5 s at most.
The origin's memory peaked at 101 MiB, the seeder's at 74 and the player's at 9, in 150 s.

## Port mapping

| library, unpatched | verdict |
| --- | --- |
| portmapper 0.20 | It renews under a new nonce, never repeats a request, panics on a PCP option, and brings iroh's crates. |
| **crab_nat 0.8**, for PCP and NAT-PMP | It takes our nonce, repeats as the RFCs say, and survives the spoiled answers. We choose when to renew. |
| igd-next 0.18, for UPnP | It builds a tree in which each element copies every namespace, and expands entities, so a description of under 1 MB takes gigabytes. It fetches that itself, so we cannot look first. |

So UPnP is a client of our own, on hyper and quick-xml: a search, a description and three calls. All three protocols pass against miniupnpd, and against no commercial router.
The protocols start 100 ms apart and the first grant wins. A slow router that speaks two can be left with a second lease, which runs out.

## Fair shares

Six parts each kept their own table by address. `fair.rs` now has two, one for what is held and one for what is spent, and all six use them. Their limits are unchanged, and so is what each
does when it is full. One rule for that was not tried: the relay and the register evict, a handshake waits, and a frame is dropped. One behaviour did change. An origin's table of rations,
when it is full, now forgives its quietest address where it used to refuse a new one.

## Left for later

[A cheaper seeder](a-cheaper-seeder.md) has since dealt with both of these.

The simulator still has its own model of a handshake, with one round trip and larger flights. `handshake/tests/rig.rs` shows how to drive the real one. A source still has one socket
for each family of addresses; a second needs only another `Sockets`.
