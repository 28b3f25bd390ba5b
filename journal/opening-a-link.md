# What it costs to open a link

**The problem.** On uplinks of 0.5 to 2.5 Mbit/s, a crowd's handshakes can fill a relay's or an origin's line for a whole key
interval. With handshakes of 300 bytes, [a third of the late expulsions went away](the-last-percent.md#would-smaller-messages-do-it).
We believed that a real one took 10 KB. **That was so only with no delay. At a round trip of 100 ms it took 24 KB, and now takes 5.**

## Measured

As root, `cargo test -p patchswarm-net --test links costs -- --ignored --nocapture` prints the figures after each arrow, and every packet.
For those before, put back `vendor/` as it was before this page was written. The figures are bytes in the first 4.5 s, with Ethernet headers. Each end also sends a frame of one byte.
One run is shown. In three more, no direct figure now passed 2,678, and the others moved by up to a fifth.

| link | round trip, ms | caller | callee | relay | then idle, caller's bytes a second |
| --- | --- | --- | --- | --- | --- |
| loopback | 0 | 6,706 → 2,424 | 4,587 → 2,445 | | |
| direct | 0 | 6,722 → 2,356 | 4,448 → 2,366 | | 40 → 16 |
| | 20 | 9,340 → 2,441 | 5,992 → 2,444 | | 73 → 28 |
| | 100 | 14,481 → 2,442 | 9,322 → 2,463 | | 117 → 30 |
| | 300 | 19,612 → 2,365 | 12,414 → 2,523 | | 161 → 28 |
| direct, from a cone | 100 | 14,765 → 2,442 | 10,172 → 2,523 | | 129 → 38 |
| punched, cone to cone | 20 | 15,194 → 8,877 | 12,784 → 7,010 | 10,615 → 8,219 | 150 → 86 |
| | 100 | 19,815 → 9,411 | 19,908 → 7,934 | 12,668 → 8,655 | 223 → 105 |
| | 300 | 27,477 → 16,079 | 28,604 → 12,429 | 20,121 → 16,708 | 293 → 119 |
| punched, by a caller that must first join the relay | 20 | 16,341 → 9,832 | 12,951 → 6,005 | 12,100 → 9,109 | 145 → 86 |
| | 100 | 25,723 → 15,476 | 20,298 → 7,308 | 16,723 → 12,875 | 221 → 104 |
| | 300 | 33,336 → 22,564 | 26,613 → 12,074 | 24,207 → 21,592 | 286 → 112 |
| relayed for good | 100 | 8,359 → 6,422 | 7,363 → 5,938 | 11,824 → 8,404 | 112 → 108 |

A capture of the real programs under `--net kernel`, at 100 ms, agrees: a player sent its origin ten padded packets and got five or six, and now each sends one.
`home-routers` keeps every promise and scores as before: 1.57, 1.58 and 1.53 on seeds 1 to 3, from 1.54, 1.59 and 1.55.
With 24 players on uplinks of 0.5 and 1.25 Mbit/s, 18 of them arriving at once, and 14 attackers, two seeds went from 1.49 and 1.46 to 1.43 and 1.42.

## Where the bytes went

| of a direct link at 100 ms | bytes | now |
| --- | --- | --- |
| Two rounds of hole punching, to the address already in use. A probe of 77 bytes is repeated from 15 ms on until it is answered, and each answer was padded to 1,242. Another round came every minute | 17,000 | A link with no relayed path starts no round. On the others, a small probe gets a small answer |
| Five connection ids for each of eight paths | 2,300 | Two for the first path, and one for each other |
| The caller's second flight, padded since it began with an acknowledgement that the rest makes pointless | 900 | That is left out |
| The first packet each way, which RFC 9000 has padded | 2,484 | Kept: it bounds amplification, and shows that the path carries QUIC |
| The rest of TLS, its tickets, and a dozen small packets | 1,600 | Kept |

None of it can be configured: iroh refuses fewer than nine paths or eight addresses, and always asks for a round. So these are four small changes to our copy of noq.

**What we gave up.** A link that was dialled directly no longer looks for a better direct path, as between two machines of one network that met by their public addresses.
And RFC 9000 wants an answer padded once the address is proven. We pad only if the challenge was, since only then is the sender testing the path's size.
To an unproven address, the old answer was sixteen times the probe, where the RFC allows three.

## In the simulator

> **Replaced.** It now takes [the real handshake's steps](a-cheaper-seeder.md#the-simulators-handshake).

It charged every caller 7,570 bytes and every callee 4,542. That was **too little for nearly every link with any delay**, before this work, and still is for one through a relay.
Now it charges no less than the most that the command above gave in four runs (`lab/sim/src/net/flights.rs`), where *t* is the round trip in ms:

| link | caller | callee |
| --- | --- | --- |
| direct | 2,542 | 2,700 |
| through a relay, from behind a NAT | 8,900 + 26 *t* | 6,600 + 21 *t* |
| through a relay, from a public address | 9,500 + 64 *t* | the same |

It still charges nothing to the relay, which really sends 7 to 22 KB, and nothing for repeating a first packet that is lost or challenged.
The pacer's allowance for a handshake fell from 8,000 bytes to 2,700. An unanswered dial costs what it did, so it keeps its turn as long as before.

| `sim --random 3000 --seed 5000000` on 50a9bb9, signatures faked | failures |
| --- | --- |
| the old charges | 17 |
| the new ones, before we raised two of them by 50 and 100 bytes | 15 |
| the new for direct links, and the old through a relay | 19 |

**These differences are noise.** We had hoped for a third fewer. But the simulator never charged most of the bytes that we removed, so the gain is on real networks.

## What went wrong, and what we left

- Our first way of leaving out that acknowledgement could hang a handshake, which two of the library's own tests showed. An acknowledgement may pass a full
  window, and had been taking the caller's last flight with it. It is now left out only when that flight can go alone.
- We thought of never probing an address that a path already uses, which needs no knowledge of iroh. But a player who has changed networks must probe just that address.
- Through a relay, a caller's first packet goes both ways. If it is not answered in 450 ms, it goes twice more on each. That, and TCP's many small packets, are most of what remains.
