# An add-on that brings the program along replaces a game of few files

Found as new. Severity S1. Open.

**Found by.** [An independent attack](../attacking-the-yes.md) on real processes.

**How it showed.** A game had a program, a licence and two paks. Its add-on had a new program and one small pak, and the default product. `release --keys` and `update` both ended with 0, and the game's paks were deleted.

**Cause.** A game of ten files or fewer need only keep a program, since [it can lose most of its files in an ordinary release](../guarding-a-release.md).

**Fix.** None. By its files alone, such an add-on is a new version that drops the paks.

**Cost.** None.

**Still open.** An add-on, or a folder of changed files, that includes the program replaces a game of ten files or fewer. Only the game's own files go. Read the `drops` lines of `release`, and give an add-on its own `--product`.
The expected failure is `an_add_on_that_brings_the_games_program_along_is_refused`.
