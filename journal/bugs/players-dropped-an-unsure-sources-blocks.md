# Players dropped every block of an unsure origin

Found as new. Severity S2. Mended.

**Found by.** The independent test of a game's swarm.

**How it showed.** An origin's folder was copied before the release was promoted, and nobody had run `vouch`. `get` and `update --fetch-only` stalled with `no_blocks`.

**Cause.** An unsure server takes no ledger, so its blocks had an old date, for which players drop a block.

**Fix.** An origin's dates are not looked at, since nothing convicts one. Any source signs the date of the latest ledger that it has checked, whether or not its keeper takes that.

**Test.** `players_take_the_blocks_of_an_unsure_source_whose_ledger_is_old` in `crates/protocol/tests/rules/game_swarm/dates.rs`.

**Cost.** None.
