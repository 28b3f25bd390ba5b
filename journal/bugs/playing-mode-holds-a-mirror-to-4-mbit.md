# Playing mode held a mirror to 4 Mbit/s

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A player with only a mirror and `--playing` got 3.8 Mbit/s of a line of 60, for good.

**Cause.** The limit was half of the best rate so far, which that limit itself kept down.

**Fix.** While a mirror sends, the limit is lifted for a second: every 15 s until two measurements agree, and then every four minutes. The 4 Mbit/s hold only until the first measurement, so a slower line is left half idle too.

**Test.** `playing_mode_finds_out_whether_a_mirror_can_send_more` in `crates/cli/tests/commands/between_runs.rs`, and `a_slow_line_is_left_half_idle_once_it_has_been_measured`.

**Cost.** The game's ping may rise in those seconds. A mirror that is slower than the line is held to half of its own speed.
