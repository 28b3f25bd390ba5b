# A connection that drained with no reason given would have aborted the peer

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** It was found by reading, and never seen.

**Cause.** QUIC closes a connection without an event when a handshake's key reaches its limit, and its driver called `unreachable!` if none had come.

**Fix.** Patch 19 ends the connection instead.

**Test.** None is left: the fault was in QUIC, which [links no longer use](../links-without-iroh.md).

**Cost.** None.
