# A stranger's QUIC pings can fill a slow source's uplink with acknowledgements

Found as new. Severity S2. Open.

**Found by.** An independent tester, while trying to break [the limit on callers](a-redialler-stopped-a-slow-source.md).

**How it showed.** A stranger with no ticket sent 1 Mbit/s of pings, on eight paths, to an origin with an uplink of 1.5 Mbit/s. Its player fell from 10.5 blocks a second to 0.1.

**Cause.** QUIC's own packets go ahead of all blocks, and only handshakes have a limit. The limit on packets that bring no frame sees only the channel's.

**Fix.** None yet. Left to try: count what QUIC sends on each connection, close one that goes over a few kB a second, and charge those bytes to its address as handshakes are charged. Closing alone would
not do, since the tester's stranger called again every few seconds.

**Test.** The expected failure below, in `crates/net/tests/links/quic.rs`.

**Cost.** None.

**Still open.** A stranger that sends QUIC pings at about two thirds of a peer's uplink speed can keep it from serving blocks. The expected failure is `a_caller_that_pings_without_end_loses_its_link`.
