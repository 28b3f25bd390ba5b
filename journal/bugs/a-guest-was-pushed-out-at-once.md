# Liars could push an isolated peer out of its place as soon as it had got one

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check on the rig, an honest guest that had waited its turn lost its link before it could have had a key.

**Cause.** Each caller whose turn had come replaced the oldest guest. Liars could keep their invitations, and use sixteen at once when they saw a stranger get in.
Or those inside could hang up and call again, which made the honest guest the oldest.

**Fix.** A guest that came in by the queue is not replaced in its first interval. A caller keeps its invitation until a place can be freed.

**Test.** `liars_that_save_up_their_turns_cannot_push_a_guest_out_at_once` and `liars_that_call_again_to_seem_newer_cannot_push_a_guest_out_at_once` in
`crates/protocol/tests/rules/scarce_things.rs`.

**Cost.** An invited caller may have to call again. Liars can still cut each of a guest's stays to that one interval.

**Independent check.** Read only. No way was found for a caller to end a guest's first interval.
