# A player blamed its firewall for a cut that had just healed

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check saw `udp_blocked` about 2 s after a cut had ended, with UDP working.

**Cause.** We infer that the probe's handshake fell within the cut, and TCP's second try after it. An origin that was too busy to answer a handshake looked the same.

**Fix.** If TCP is slow to answer, the handshake is tried again. A busy origin says so by TCP.

**Test.** `udp_is_blamed_neither_for_a_cut_that_has_healed_nor_for_a_busy_origin` in `crates/net/tests/links/probes.rs`.

**Cost.** On a slow path, the diagnosis of a true firewall can take 2.5 s longer.
