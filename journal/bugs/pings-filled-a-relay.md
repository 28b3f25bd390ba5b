# A stranger's WebSocket pings filled a source

Found as A1. Severity S2. Mended.

**Found by.** The independent review of what bytes from the network can do.

**How it showed.** 108 MiB of pings took an origin to 1,098 MiB in 9 s.

**Cause.** The library queued a pong for every ping, whether or not the last had left.

**Fix.** The relay hangs up on any frame but a whole binary message.

**Test.** `pings_whose_answers_are_never_read_hold_little` in `crates/net/tests/links/relays/hoarding.rs`.

**Cost.** None for our clients, which send no WebSocket pings.
