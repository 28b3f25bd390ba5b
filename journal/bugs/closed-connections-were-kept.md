# A stranger's closed connections were kept for a minute, and not counted

Found as T8. Severity S2. Mended.

**Found by.** The independent review of the transport.

**How it showed.** Callers that hung up at once took a player to 480 MiB in 30 s.

**Cause.** QUIC keeps a closed connection for three probe timeouts, which the caller can lengthen. By reading, iroh also kept a task for a minute, and an alias for good, for each new key.

**Fix.** Patch 16 keeps the connection and the task for a second, and makes no such alias.

**Test.** `callers_that_have_hung_up_hold_no_memory` in `crates/net/tests/links/quic/misused.rs`, whose callers each have a new key.

**Cost.** If a goodbye is lost and the other end sends nothing within that second, it may wait for its own timeout.
