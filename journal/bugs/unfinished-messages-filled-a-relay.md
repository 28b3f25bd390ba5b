# A stranger's unfinished messages filled a source

Found as A2. Severity S2. Mended.

**Found by.** The independent review of what bytes from the network can do.

**How it showed.** 4,000 connections took an origin to 1,042 MiB.

**Cause.** The library buffered 256 KiB of fragments for each connection, and we charged only for whole messages.

**Fix.** Fragments end the connection. A frame is charged to the rate and to the relay's budget as soon as its length is known.

**Test.** `frames_that_are_never_finished_hold_little` in `crates/net/tests/links/relays/hoarding.rs`.

**Cost.** A relay takes 16,384 connections at most, and not 100,000, so that idle ones fit in the memory that we state. More players without UDP than that need more seeders.
