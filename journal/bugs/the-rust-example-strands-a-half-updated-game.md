# The example launcher in Rust stranded a half updated game

Found as new. Severity S3. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** With an expired channel, `live_game.rs` ended before it had started the update that would have finished the game.

**Cause.** It asked for the status first, and gave up on any error.

**Fix.** It asks `installed` first, and updates a half updated game at once.

**Test.** The example has no test of its own for this. `a_half_updated_game_is_finished_though_its_channel_has_expired` covers the call that it makes.

**Cost.** None.
