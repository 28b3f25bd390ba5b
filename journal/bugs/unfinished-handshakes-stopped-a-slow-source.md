# A stranger that never finished its handshakes could still stop a slow origin from serving

Found as new. Severity S2. Mended.

**Found by.** An independent tester, while trying to break [the limit on callers](a-redialler-stopped-a-slow-source.md).

**How it showed.** One address sent 35 calls a second to an origin with 1.5 Mbit/s, and went no further than the Retry. The player fell from 10.5 blocks a second to under one.

**Cause.** Each call was charged for one answer. QUIC sends it three times to a caller that stays silent, so the callers' half was more than the whole uplink.

**Fix.** A handshake that comes to nothing is charged twice more. The tester's player now gets 7.0 blocks a second, and 4.0 among callers that finish their handshakes and hang up.

**Test.** `handshakes_that_are_never_finished_get_no_more_of_a_busy_source` in `crates/net/src/callers.rs`.

**Cost.** The charge comes 3 s late, and all callers bear it, so an honest one may have to call again during such an attack.

**Independent check.** The same tester also starved that origin with QUIC's pings. [That has since been mended](pings-can-starve-a-slow-source.md).
Another tester found 5.1 to 6.8 blocks a second under up to 180 unfinished calls a second from 1 to 64 addresses, and all 17 newcomers had a block within 10 s.
A second developer undid the charge, and the test then failed. It counts the unfinished handshakes itself, so no test shows that the listener counts them.
