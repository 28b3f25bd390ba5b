# A pre-load's old choice deleted a part that was added since

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A player pre-loaded `win`, and added `hd` to the old game by a fetch and a plain update. The launch deleted `hd`.

**Cause.** Only parts that an update named itself outranked a fetch's.

**Fix.** Fetches are kept in the order of their choices. One that becomes the game's ends those before it.

**Test.** `of_two_fetches_the_later_choice_counts`, which failed before.

**Cost.** None.
