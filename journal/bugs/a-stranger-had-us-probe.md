# A stranger could have any peer probe addresses of its choice

Found as T9. Severity S2. Mended.

**Found by.** The independent review of the transport.

**How it showed.** A caller with no ticket had a peer probe 6,400 addresses in 3.5 s.

**Cause.** QUIC's own NAT traversal lets either end name addresses for the other to probe, in any number of rounds.

**Fix.** Patch 20 turns the extension off. Our own signals find the paths.

**Test.** None is left: the fault was in QUIC, which [links no longer use](../links-without-iroh.md).

**Cost.** A link through a relay, or by TCP, no longer moves to a direct path. It stays as it is until it closes. A relay is used only after our own probes have failed.
