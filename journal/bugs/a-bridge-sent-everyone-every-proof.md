# A slow bridge sent everyone every proof

Found as new. Severity S2. Partly mended.

**Family.** Late expulsions on slow lines.

**Found by.** A developer, in the trace of stress launch 77002227 and others.

**Promises.** 4a.

**How it showed.** A player with 0.9 Mbit/s queued 136 proofs against fourteen culprits in five seconds, and was sent 62 back. Expulsions and proofs took over two key intervals. A newcomer in 44011744 sent its colluding parents two copies of each proof that it fetched.

**Cause.** An unlisted proof was offered to all neighbours at once, and each then pushed it to its own parents. On a line with room, all but four askers were still put off for half an interval.

**Fix.** Offers keep to the uplink's pace for up to a quarter of an interval, and go first towards the origins (`justice/proofs/offers.rs`). A proof that had to be asked for is only named to parents. Nobody is put off while the line has room. 77002227 now holds, and is late under two of six salts.

**Test.** The three in `crates/protocol/tests/rules/unlisted_proofs.rs` fail without it.

**Cost.** A proof that was named to one parent takes a round trip more at each later hop.

**Still open.** If the proofs against a dozen polluters must all cross one player with under 1 Mbit/s, their copies can still make an expulsion late by a quarter of a key interval.
The expected failure is `whole_blocks_and_copies_of_proofs_leave_a_bridge_room_for_evidence`.
