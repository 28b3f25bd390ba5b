# A dial that failed on a lossy path sent hundreds of full packets

Found as H6. Severity S3. Mended.

**Found by.** The independent review of the whole cluster under faults.

**How it showed.** Players sent twice their `--up-mbit` for seconds. One address got 297 Initial packets.

**Cause.** QUIC's close stayed pending until it had gone in the highest packet space, and the lowest took every turn.

**Fix.** Patch 18 remembers in which spaces it has gone. The most is now 21.

**Test.** `a_handshake_that_is_given_up_sends_few_packets` in `crates/net/tests/links/lossy.rs`.

**Cost.** None.
