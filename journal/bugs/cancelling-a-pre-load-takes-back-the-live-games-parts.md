# Cancelling a pre-load took back a part of the live game

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A player added `hd` and stopped its download, and then cancelled a running pre-load. The next update ended without `hd`.

**Cause.** The note of the earlier choice did not say which release the new one was for.

**Fix.** The note names the release that an update was last begun for. Cancelling the fetch of another release leaves it.

**Test.** `a_cancelled_preload_leaves_the_live_games_choice`, and `a_cancelled_fetch_leaves_a_part_that_the_game_is_waiting_for`.

**Cost.** None. Rust's `cancel` is still for all stopped updates; `cancel_run` is told whether the run only fetched.
