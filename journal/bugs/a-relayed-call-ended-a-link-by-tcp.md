# A call through an origin's relay ended the player's link by TCP to that origin

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check gave a player a firewall that passed signals and dropped handshakes, so that it reached the origin by TCP. Another player then called it through that origin's relay. The link to the origin timed out. Anybody may make such a call.

**Cause.** The player then had two connections to the origin's port, and the relay sends all of a key's frames by the newest. They came to QUIC from what it took for another address. Besides, the relay's ledger forgot a key when its newer connection ended, and dropped the owner's frames for it from then on.

**Fix.** The relay keeps those who have come for its owner apart from those who have come for each other, by the path of their request. A key has one account for all its connections.

**Test.** `a_call_through_an_origins_relay_leaves_the_link_by_tcp_to_that_origin_alone` in `crates/net/tests/links/firewalls.rs`.

**Cost.** A client reaches a relay's owner only at `/tunnel/relay`, which is what ours already asked for.

**Independent check.** Read only. Both kinds of client share one ledger, so the split gains a hoarder no room. The hostile clients of the tests now all join as tunnels, and the other kind runs the same code.
