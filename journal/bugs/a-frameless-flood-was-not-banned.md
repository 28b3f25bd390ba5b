# A neighbour that flooded a link with packets of no frame could come straight back

Found as K19c. Severity S3. Mended.

**How it showed.** It was found by reading.

**Cause.** The transport closed the link, and the protocol never learnt why.

**Fix.** The transport reports the flood, and the protocol treats it as a malformed message, with a ban that doubles each time.

**Test.** `a_neighbour_that_fills_our_downlink_with_packets_of_no_frame_loses_the_link` in `crates/net/tests/links/hostile.rs` now also expects the report. The rules' tests cover the ban.

**Cost.** None.
