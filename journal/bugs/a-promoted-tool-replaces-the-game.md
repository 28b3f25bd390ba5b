# A tool that is promoted by a slip replaces the game

Found as new. Severity S1. Mended.

**Found by.** The independent test of known and suspected bugs, on real processes.

**How it showed.** A tool was forced onto its own channel, and promoted to the game's with no `--force`. `update` deleted the game.

**Cause.** An install believes its channel, and `promote` compared nothing.

**Fix.** In a store, `promote` refuses a release that is no next version of the one that it replaces.

**Test.** `a_tool_replaces_the_game_only_by_force`.

**Cost.** A pre-load that the promoting key cannot open is refused over any release but those that it has a delta from.
