# An origin named four stranded peers to a newcomer, and left out the one that took calls

Found as new. Severity S3. Mended.

**Found by.** A developer, in fresh stress launches with every attack (seed 33002060).

**How it showed.** A cut took away the one peer that joined a group to the origins. A newcomer could have called into that group, but did not, and four wrong clocks there went unrefused for 18 s.

**Cause.** An origin [hands on the names of the stranded](a-path-was-found-late.md) to a newcomer, but named only the newest four. Those were behind NATs, and the fifth was not.

**Fix.** It names all 24 at once, as a reporter does itself (`mesh/stranded.rs`). A first fix named four in each half interval, since pinned launch 236 turned red otherwise. That had [an older cause](lying-seeders-used-up-the-audits.md).

**Test.** `an_origin_hands_on_an_old_report_beside_many_newer_ones` in `crates/protocol/tests/rules/stranded_peers.rs`, which was an expected failure.

**Cost.** Up to twenty more dials at a newcomer to a small swarm. Each is charged to its reporter, as before.
