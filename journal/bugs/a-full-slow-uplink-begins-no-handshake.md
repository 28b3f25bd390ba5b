# A full uplink began no handshake

Found as B9. Severity S2. Mended.

**Found by.** A simulation of `kestrel-25k` at a sixteenth of its size, and a review of the design.

**How it showed.** A player with 0.2 Mbit/s gained no link for 18 s, and expelled a polluter after 2.08 key intervals. In stress launch 77001178, a newcomer needed 5.6 s to reach the origin.

**Cause.** Control messages could put the uplink further in debt than a handshake was allowed to find it.

**Fix.** `HandshakeRoom` keeps a quarter of such a line for handshakes, in the transport and in the simulator. Only dials, and addresses that have had no answer for 30 s, can use it.
Without that condition, culprits that return under new keys took it, and their expulsion beside a slow origin went from 3.2 to 4.9 intervals on average. The slice of `kestrel-25k` was not run again.

**Test.** `ceaseless_control_and_ceaseless_dialling_share_the_line` in `crates/net/src/budget.rs`, and `a_newcomer_reaches_an_origin_whose_line_is_full_of_control`.

**Cost.** Control messages can lose a quarter of a full line. At slow players [that makes expulsions late](room-for-handshakes-slows-a-slow-witness.md).
