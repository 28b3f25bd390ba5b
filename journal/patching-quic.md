# Patching the QUIC library

The patched libraries [have since gone](links-without-iroh.md).

> **Partly replaced.** [Packets beside QUIC](packets-beside-quic.md) took the frames out of QUIC.
> [A later entry](embedding.md) moves to release 1.7, and makes these changes a series of patches.

**The problem.** noq 1.6 writes the acknowledgements of all of a link's paths into one packet, and panics if they
do not fit. We had found that by reading, and listed it as a risk. It is real: `crates/net/tests/links/gaps.rs`
opens eight paths, sends one packet in seventy on each, and reads nothing. The victim aborted on the first try,
within a second. The caller needs no ticket, so it could keep every origin down.

| option | verdict |
| --- | --- |
| a newer release | there is none |
| one path to a link | iroh ignores a limit below nine, and needs several to get through NATs |
| close a link that opens many paths | a race that the caller wins, and the goodbye itself acknowledges every path |
| catch the panic | it poisons a lock that noq's destructors unwrap, and a panic there aborts; but [see below](#making-the-next-one-cheap) |
| **carry a patched copy** | 60,000 lines in `vendor/` for about 40 of ours, and releases must be merged by hand |

An acknowledgement that does not fit is dropped as if the network had lost it; the next one covers the same
packets. Keeping it for the next packet looked kinder, but would spin if no packet had room for it.

The copy also let us fix [the earlier panic](congestion-control.md#what-went-wrong-on-the-way) where it arose, and
delete the workaround, which sent single packets for a link's first round trip.

## A review, and two more

A second reader compared the copy with the release, and found the patch right: every other frame already checks its room,
and the size buffer holds the 64 ranges that a path can have. But it mended two panics, not the kind. Reading
on turned up a third, and reading would not have found them all, so the `quic` fuzz target now plays a stranger who writes
its own packets. It found a fourth in under 25 s. Each aborted a real endpoint on the first try, with no ticket.

| what the caller does | why it panicked |
| --- | --- |
| says that it never acknowledges sooner than in 10 s | `clamp(that, round trip)`, with the lower bound above the upper |
| sends a Retry, marked for ECN, to the id of its second path | only the first path has a space for handshake packets, and a Retry needs no key |

We first meant to fuzz a real connection by rewriting its packets. A handshake of two bytes with no encryption is far
quicker, at 1,200 connections a second on each core, and a caller holds its own keys anyway. The price is that TLS, and iroh's
handling of the library's events, are not covered.

## A fourth abort

A later run of the `quic` target, from a fresh corpus, found another within minutes: a caller abandons the connection's only path, and the next poll expects one.
So fifteen quiet minutes had meant little, and **there may well be more**.

## Making the next one cheap

Mending panics one by one never ends, and each was a way to keep every origin down. We had ruled out catching them, but had only
thought of catching them from outside.

| option | verdict |
| --- | --- |
| a supervisor restarts the process | every link is lost, and the caller does it again |
| catch it in the task, and start a new endpoint | the same loss; and the lock is poisoned, so the destructors abort anyway |
| copy `noq` too, and ignore the poison | 8,000 more lines, and every handle goes on using a half-changed connection |
| **catch it inside the state machine**, under the lock | about 130 lines in the copy that we have; nothing is poisoned |

The calls that take a packet, a timer or a change of path now catch a panic, throw the streams away, and mark the connection
drained. That is what an idle timeout does, so the layers above already know it. A drained connection runs none of those calls again. The
other end learns from a stateless reset. The library has no lock of its own for a panic to poison.

Releases therefore unwind, where they used to abort. That would let tokio swallow a panic in our own tasks, and leave a peer with no
pacer, so our programs install a hook that aborts unless the library is about to catch it.

To try it on real bugs, we took our mends for four of them out again and ran their attacks. Each panicked as before, and each was caught.
The tests still fail then, since they count panics.

**Not covered:** reading and writing streams, and `noq` and iroh themselves. None of the five bugs was there. Nor does this stop a hang, or
a heap that grows, so the fuzzer still treats every panic as a finding. It now also plants panics of its own in the keys,
and checks what `noq` assumes of a connection that ends. It then ran for 100 minutes on two shared cores, about seven million inputs, and found nothing.
Its coverage was still growing.

## Every attack at once

Later reviews found aborts and ways to fill a peer around QUIC as well: in the relay, in port mapping and in the protocol. Each was mended and tested alone.
[The siege](../docs/hacking.md#faults-and-attacks) runs them together against real processes.
