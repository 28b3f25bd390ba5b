# An add-on that brings the program along replaces a game of few files

Found as new. Severity S1. Mended.

**Found by.** [An independent attack](../attacking-the-yes.md) on real processes.

**How it showed.** A game had a program, a licence and two paks. Its add-on had a new program and one small pak, and the default product. `release --keys` and `update` both ended with 0, and the game's paks were deleted.

**Cause.** A game of ten files or fewer need only keep a program, since [it can lose most of its files in an ordinary release](../guarding-a-release.md).

**Fix.** An add-on of a program and a large pak is, file for file, a version whose data was packed anew. So both are refused: `release` names what players would lose, and the studio confirms it once with `--force`.
[The rule](../../crates/update/src/format/kinship.rs) weighs the game's data apart from its code, for games of any size. A first fix refused only builds of under a quarter of the game's size.

**Test.** `a_large_add_on_with_the_games_program_is_refused`, which was the expected failure, and `an_add_on_with_a_small_games_program_needs_the_studios_word`.

**Cost.** A game that really drops half of its data needs `--force` once. If `release` was given no earlier build to compare with, its players need `--replace`.
A build that drops less than the rule allows is taken for an ordinary release, and its `drops` lines say what goes.
