# `installed` said ready after `verify` had found damage

Found as B73. Severity S1. Mended.

**Found by.** A review of the project's own caveats.

**How it showed.** Rot kept a pak's length and time. `verify` ended with 5, and `installed` with 0.

**Cause.** `verify` wrote nothing.

**Fix.** For such damage alone, `verify` writes the note `faults`. `installed` then says `changed`, and the next update hashes everything, even with `--quick`.

**Test.** `rot_that_verify_has_found_is_not_ready_and_a_quick_update_mends_it`.

**Cost.** Two promises conflicted, and the right answer won: `verify` still changes nothing of the game, but may write that one file in `.patchswarm`.
