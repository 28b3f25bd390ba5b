# A full uplink began no handshake

Found as B9. Severity S2. Partly mended.

**Family.** Late expulsions on slow lines.

**Found by.** A simulation of `kestrel-25k` at a sixteenth of its size, and a review of the design.

**Promises.** 4a, N12.

**How it showed.** A player with 0.2 Mbit/s gained no link for 18 s, and expelled a polluter after 2.08 key intervals. In stress launch 77001178, a newcomer needed 5.6 s to reach the origin.

**Cause.** Control messages could put the uplink further in debt than a handshake was allowed to find it.

**Fix.** `HandshakeRoom` keeps a quarter of such a line for handshakes, in the transport and in the simulator. Only an origin or a seeder has it, for addresses that have had no answer for 30 s.
Without that condition, culprits that return under new keys took it, and their expulsion beside a slow origin went from 3.2 to 4.9 intervals on average. The slice of `kestrel-25k` was not run again.
Every peer also keeps a 64th of such a line for its own dials.

**Test.** `a_player_dials_beside_ceaseless_control`, which was an expected failure, and `ceaseless_control_and_ceaseless_newcomers_share_the_line` in `crates/net/src/budget.rs`, and `a_newcomer_reaches_an_origin_whose_line_is_full_of_control`.

**Cost.** Control messages can lose a quarter of a source's full line. At slow players [that made expulsions late](room-for-handshakes-slows-a-slow-witness.md), so theirs is far smaller.

**Still open.** While control messages keep a player's uplink full, as can happen at 0.2 Mbit/s, it answers no calls and dials only once in seven seconds. If its neighbours then bring no word of a polluter, it may expel that late.
The expected failure is `a_player_answers_beside_ceaseless_control`.
