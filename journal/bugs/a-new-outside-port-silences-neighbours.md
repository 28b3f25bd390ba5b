# A new outside port silenced neighbours behind NATs

Found as new. Severity S3. Mended.

**Found by.** A trial of troubles from other tools' public reports.

**How it showed.** A carrier gave a player another port in the middle of a download. Neighbours behind NATs then delivered nothing for 16 s, though the documents said that links survive a change of address.

**Cause.** A neighbour's NAT drops packets from the new port, and nobody asked for a new introduction until the link had timed out.

**Fix.** A silent link makes the player ask its home where it is. If it has moved, it calls its silent neighbours again, and each link takes the new path. [The journal](../repairing-paths.md#a-new-outside-port) has the design.

**Test.** Those in `crates/net/tests/links/moves.rs`, and `after_a_new_port_every_neighbour_gets_through` in the simulator.

**Cost.** A player whose links are in trouble renews at its home up to once in 2 s. A link that needs a scan is repaired only while the budget of scans lasts.
