# An origin that began to follow a channel forgot its memory of the game

Found as new. Severity S1. Mended.

**Found by.** A test that failed once in 13 runs on a crowded machine.

**How it showed.** An origin of one manifest took a withdrawal that its source lacked, and was killed. Started again with `--follow` and no `--state`, it confirmed that release, and `update` installed it.

**Cause.** The default state folder lies beside the key for one manifest, and in the store with `--follow`. From the former folder the origin read each release's own statements, but not the game's memory. A receipt waits only for that memory,
so a kill could come before the release's file was written. The withdrawal of a release that the origin did not serve has no such file, and was always lost. Our first guess, that the memory was written too late, was wrong.

**Fix.** When a server first meets a game, it merges the memory in its former state folder into its own.

**Test.** `an_origin_that_begins_to_follow_keeps_its_memory_of_the_game` in `crates/cli/tests/commands/server_memory.rs`, which needs no race.

**Cost.** Two more small reads for each game at a start.
