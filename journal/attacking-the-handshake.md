# An independent attack on the handshake and the relay

A tester who wrote none of [the new network code](links-without-iroh.md) read it, and tried each likely fault on loopback. It found no abort, no amplification and no way to pose
as another key. It found one way to fill memory, and three ways to starve others. This was half an hour's reading with a few tests, and no siege or fuzzer was run.

## What broke

Each has a test that failed before its mend, in `relays/crowding.rs` or `mapping.rs`.

| attack | what happened | mend |
| --- | --- | --- |
| 10,000 empty calls, 280 KB, from one address to a seeder with the places of 64 cores | A newcomer's dial failed. Calls are answered 1 ms apart, and one address could hold half of the places, which is over 3 s of turns from about 21 cores on. | The queue is 2 s long at most, and is shared by address as places are. |
| One address calls beyond its share | The source called itself busy to everybody. A player whose firewall drops handshakes then needs eight failures before it turns to TCP, and is not told why. | Only that address is told so, unless there is no room for anybody. |
| A relay's client floods another that reads slowly | The receiver's queue was always full, and a third client's frames were dropped. | The senders at one address leave half of what is free in each queue. |
| A device in the home sends its UPnP description a byte to a chunk, and pads each chunk's size | 4,000 bytes held 31 MiB, since each kept its read buffer alive. Only the 5 s of a request bounded that. | The bytes are copied as they come. |

The first two are older than the new code.

Three smaller ways were mended later. Each has a test in the same files.

| attack | mend | what is left |
| --- | --- | --- |
| A flood at a relay delayed the receiver's other frames, by 2 to 4 MiB and the system's buffer. | The senders' addresses take turns, and the system may hold only 16 KiB unsent (`TCP_NOTSENT_LOWAT`). Turns alone would not do, since its buffer is as large as our queue. | A relay that is not on Linux keeps the system's buffer. |
| A dozen addresses could hold a newcomer's call for 2 s. | Calls are answered by turns of address, from the same kind of queue. | A newcomer waits 1 ms for each address that has a call waiting. |
| Any device in the home could answer a UPnP search before the router, and so cost the player its forwarded port. | The default gateway always has a place in the search, and wins it. Another device counts only after 3 s without it, since some routers answer from a second address. | A device that forges the gateway's address can do worse anyway. |

## What held

| suspicion | verdict | how it is known |
| --- | --- | --- |
| A key of small order, in TLS or at a relay | refused, though a lax check passes it | new tests |
| A relay's client shows another's key | refused | a new test |
| A key other than the one dialled | the caller ends before it names itself | read, and an existing test |
| State, or a large answer, for an unproved address | none | read, and an existing test |
| A replayed cookie | good only for its address, port and call, for 10 s at most; a replayed finish finds no session | read, and existing tests |
| A repeat moves a call to another address | it needs a cookie for that address, of the same subscriber | read |
| HelloRetryRequest, no ALPN, or a flight in pieces | the handshake ends | read |
| A new link takes an open one's packet id | the new one is dropped | read |
| Tables of calls, seats, tunnels and relays | each is bounded by places, descriptors or a count | read |
| A short or odd answer by PCP or NAT-PMP | crab_nat checks lengths first, and its assertions concern only our own arguments | read, and existing tests |

## The tests that were changed with the code

Each test that attacked QUIC or the old relay has a twin, unless its subject is gone: paths, Retry, transport parameters, streams, and panics that were contained. Two twins had become
weaker, and are restored. `forged.rs` ignored any number of packets as long as a challenge, and now allows one in 100 ms. The test of too many relays no longer checked which one is left.
A description heavy with namespaces is now accepted, under the same bound on memory. The megabyte that `firewalls.rs` sends needs credit, so it proves both directions.

The third mend halves what one address can queue for a client. So the test of the relay's budget has twice the clients, and still asks for more than the budget.
