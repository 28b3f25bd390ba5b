# Playing mode held a mirror to 4 Mbit/s

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A player with only a mirror and `--playing` got 3.8 Mbit/s of a line of 60, for good.

**Cause.** The limit was half of the best rate so far, which that limit itself kept down.

**Fix.** While a mirror sends, the limit is lifted for a second: every 15 s until two measurements agree, and then every four minutes.

**Test.** `playing_mode_finds_out_whether_a_mirror_can_send_more` in `crates/cli/tests/commands/between_runs.rs`.

**Cost.** The game's ping may rise in those seconds. A line of under 8 Mbit/s still gives such a player more than half.
