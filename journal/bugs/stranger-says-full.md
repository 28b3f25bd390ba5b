# A caller with no ticket could stop a peer from dialling anyone but origins

Found as L4. Severity S2. Mended.

**Found by.** The independent review of liveness.

**How it showed.** With the origin down, a player never dialled the running seeder that it knew, while a stranger called it five times a second.

**Cause.** Each `Goodbye(Full)` was charged to our allowance of dials, even on a link that we had not dialled.

**Fix.** It counts only on a link that we dialled.

**Test.** `a_stranger_that_calls_to_say_that_it_is_full_does_not_stop_our_dials` in `crates/protocol/tests/rules/dialling.rs`.

**Cost.** None.
