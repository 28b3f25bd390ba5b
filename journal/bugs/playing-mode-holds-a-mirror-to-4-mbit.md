# Playing mode held a mirror to 4 Mbit/s

Found as new. Severity S3. Partly mended.

**Family.** Bandwidth.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A player with only a mirror and `--playing` got 3.8 Mbit/s of a line of 60, for good.

**Cause.** The limit was half of the best rate so far, which that limit itself kept down.

**Fix.** While a mirror sends, the limit is lifted for a second: every 15 s until two measurements agree, and then every four minutes.

**Test.** `playing_mode_finds_out_whether_a_mirror_can_send_more` in `crates/cli/tests/commands/between_runs.rs`.

**Cost.** The game's ping may rise in those seconds.

**What was tried.** Dropping the floor of 4 Mbit/s after the first measurement. An independent test then had the player's own `--down-mbit` pass for its line: once that was lifted, it took 0.56 of 30 Mbit/s for four minutes.
A slow spell of the mirror did the same. That is worse, so the change was undone, and `a_limit_of_the_players_own_is_not_taken_for_its_line` guards against it.

**Promises.** L9.

**Still open.** In playing mode, a player with only a mirror takes more than half of a line of under 8 Mbit/s. Give it a `--down-mbit`.
The expected failure is `a_slow_line_is_left_half_idle_once_it_has_been_measured`.
