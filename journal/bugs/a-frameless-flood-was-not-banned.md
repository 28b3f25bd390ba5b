# A neighbour that flooded a link with packets of no frame could come straight back

Found as K19c. Severity S3. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** It was found by reading.

**Cause.** The transport closed the link, and the protocol never learnt why.

**Fix.** The transport reports the flood, and the protocol treats it as a malformed message, with a ban that doubles each time. A link through a relay, or by TCP, is only closed.

**Test.** `a_neighbour_that_fills_our_downlink_with_packets_of_no_frame_loses_the_link` in `crates/net/tests/links/hostile.rs` now also expects the report. The rules' tests cover the ban. `a_relay_cannot_have_a_neighbour_blamed_for_a_flood` is in `crates/net/src/pacer/pump.rs`.

**Cost.** A flooder that comes through a relay is not banned. A router on a direct path can earn the two ends a ban from each other, but could as well cut that path.

**Independent check.** A path that kept back a tenth of an honest sender's packets for 30 s, and then passed them all on, made the receiver find a flood. Any seeder that relays a link could so have had an honest player banned, and marked as an offender. Such links are no longer blamed.
A second reading found that a relayed link never moves to a direct path, so a relay cannot save its packets for then. The ban that a router can cause ends within `16T`, and breaks no promise.
