# A source that was given any free port could find it taken on TCP

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** Two tests failed to start an origin while others had many connections open. A seeder would have run without a relay.

**Cause.** The system chose a port that was free on UDP, and the relay needs the same number on TCP.

**Fix.** Such a source takes another port, up to 32 times.

**Test.** `a_source_that_may_take_any_port_finds_one_that_is_free_on_tcp_too` in `crates/net/tests/links/faults.rs`.

**Cost.** None.
