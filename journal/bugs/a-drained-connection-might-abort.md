# A connection that drained with no reason given would have aborted the peer

Found as new. Severity S3. Mended.

**How it showed.** It was found by reading, and never seen.

**Cause.** QUIC closes a connection without an event when a handshake's key reaches its limit, and its driver called `unreachable!` if none had come.

**Fix.** Patch 19 ends the connection instead.

**Test.** None, since it takes eight million packets in one handshake, and we give a handshake 3 s.

**Cost.** None.
