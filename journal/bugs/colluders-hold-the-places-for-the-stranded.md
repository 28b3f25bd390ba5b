# Eight colluders can hold the places for calls to stranded peers

Found as new. Severity S2. Mended.

**Found by.** An independent tester of stranded peers, by reading. A developer then showed it in a test.

**How it showed.** A seeder called eight peers that were said to be stranded, and that said so themselves. While they stayed, it never called a ninth. With seven it did.

**Cause.** Half of the sixteen places for guests are kept for callers, so a peer [called the stranded](a-path-was-found-late.md) only while it had dialled fewer than eight of its guests. Nobody can prove that no origin answers it, and those guests never had to leave.

A stranded peer that was called, and then lost its place to callers, was not called again either.

**Fix.** The first eight keep their places, so that liars cannot push an honest one out. Beyond them the stranded take turns at a visit. It lasts `4T`, and then until another has begun. The visitor that leaves goes back into the draw as if it had
never been called, so new names do not go ahead of it. An isolated peer that we dialled is also called again whenever it loses its place, or gets none (`mesh/places.rs` and `mesh/closing.rs`).

**Test.** In `crates/protocol/tests/rules/stranded_peers.rs`: `colluders_that_pose_as_stranded_do_not_keep_us_from_calling_one_that_is`, `stranded_peers_take_turns_at_a_visit_and_the_first_eight_keep_their_places` and
`a_stranded_peer_that_we_called_is_called_again_if_callers_take_its_place`. All three fail without the fix.

**Cost.** One more link, and a handshake in each `4T` while more than nine want a place. A stranded peer that shares the visits with others has keys and evidence only during its own, so
[an expulsion can reach it late](a-path-was-found-late.md). No bounded number of places avoids that, since those who pose as stranded send just what it does.
