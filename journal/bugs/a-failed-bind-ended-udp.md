# One failed bind ended UDP for good

Found as T4. Severity S2. Mended.

**Found by.** The independent review of the transport.

**How it showed.** After its interface had gone down and up, an origin answered by TCP and never again by UDP.

**Cause.** iroh closes and binds its socket at every change of network. If that failed, it waited for the next change.

**Fix.** Patch 17 tries again every 500 ms.

**Test.** `udp_returns_after_a_bind_that_failed` in `crates/net/tests/links/faults.rs`.

**Cost.** None.
