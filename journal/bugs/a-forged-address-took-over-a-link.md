# A forged source address took over a new link

Found as T3. Severity S2. Mended.

**Found by.** The independent review of the transport.

**How it showed.** A culprit had an origin shun an honest player's address, and a caller drew 6 MB of packets onto a third party with 7 KB of guesses.

**Cause.** QUIC follows a new address before it has checked it. We took its first path for proven, and likewise any that it chose later.

**Fix.** A link starts at the address of its handshake, which is also the one that is reported and shunned. It moves only when another address answers a challenge. Patch 20 also stops the end that is dialled from moving during the handshake.

**Test.** `a_forged_source_address_cannot_aim_a_new_link_at_a_third_party` in `crates/net/tests/links/forged.rs` requires a link at the true address and no byte at the forged one.

**Cost.** A neighbour whose address changes is followed a round trip later.
