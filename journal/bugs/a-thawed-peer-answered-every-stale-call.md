# A peer that woke from a pause answered every call that had piled up

Found as new. Severity S2. Mended.

**Found by.** A developer, in the trace of stress launch 77000806.

**How it showed.** An origin with 2.6 Mbit/s was paused for 24 s. Its first link opened 2.4 key intervals after it resumed, and it expelled four polluters after 4.9.

**Cause.** Its socket held the calls of the whole pause, and it sent a cookie for each ahead of any handshake.

**Fix.** For 100 ms after a second with no call, one address gets only eight cookies (`crates/pacing/src/piled_calls.rs`), in the transport and in the simulator. The first link now opens after 0.2 intervals.

**Test.** `calls_that_piled_up_in_a_pause_get_few_cookies_and_later_ones_are_answered` in `crates/net/tests/links/handshakes.rs`.

**Cost.** A live call at the end of such a pile, or in a crowd of thousands that ends a silence, must be repeated after 0.4 s.
