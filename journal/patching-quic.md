# Patching the QUIC library

**The problem.** noq 1.6 writes the acknowledgements of all of a link's paths into one packet, and panics if they
do not fit. We had found that by reading, and listed it as a risk. It is real: `crates/net/tests/links/gaps.rs`
opens eight paths, sends one packet in seventy on each, and reads nothing. The victim aborted on the first try,
within a second. The caller needs no ticket, so it could keep every origin down.

| option | verdict |
| --- | --- |
| a newer release | there is none |
| one path to a link | iroh ignores a limit below nine, and needs several to get through NATs |
| close a link that opens many paths | a race that the caller wins, and the goodbye itself acknowledges every path |
| catch the panic | it poisons a lock that noq's destructors unwrap, and a panic there aborts |
| **carry a patched copy** | 60,000 lines in `vendor/` for about 40 of ours, and releases must be merged by hand |

An acknowledgement that does not fit is dropped as if the network had lost it; the next one covers the same
packets. Keeping it for the next packet looked kinder, but would spin if no packet had room for it.

The copy also let us fix [the earlier panic](congestion-control.md#what-went-wrong-on-the-way) where it arose, and
delete the workaround, which sent single packets for a link's first round trip.
