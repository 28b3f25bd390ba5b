# Another studio's game with the same file names replaces the first

Found as new. Severity S1. Mended.

**Found by.** An independent test of the known bugs.

**How it showed.** An update with no pin was aimed at another game's folder. The two had other keys and no byte in common. The first game was overwritten, with exit 0.

**Cause.** Two builds counted as one game if their paths agreed.

**Fix.** A release of another key, with no product, must also have some of the installed data, in its build or in an old build that it lists.

**Test.** `another_studios_game_on_the_same_engine_needs_replace`.

**Cost.** If a studio names no product, changes its key, changes nearly all data and gives no `--from` for the installed build, its players need `--replace`.
