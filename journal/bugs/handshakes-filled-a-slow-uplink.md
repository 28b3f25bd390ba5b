# Twenty handshakes a second from a stranger filled a slow uplink

Found as K19d. Severity S3. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** It was found by reading.

**Cause.** Callers' handshakes went ahead of all blocks, and were held back only when they threatened control messages.

**Fix.** While a player has blocks to send, callers get about a quarter of its uplink. When that is scarce they must prove their address, and one address gets a quarter of it.

**Test.** `ceaseless_callers_get_a_quarter_of_a_busy_uplink_and_a_newcomer_its_turn` in `crates/net/src/callers.rs`.

**Cost.** A busy player on a slow line takes new callers more slowly. Sources have [a wider limit](a-redialler-stopped-a-slow-source.md).
