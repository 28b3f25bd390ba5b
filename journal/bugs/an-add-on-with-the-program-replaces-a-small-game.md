# An add-on that brings the program along replaces a game of few files

Found as new. Severity S1. Partly mended.

**Found by.** [An independent attack](../attacking-the-yes.md) on real processes.

**How it showed.** A game had a program, a licence and two paks. Its add-on had a new program and one small pak, and the default product. `release --keys` and `update` both ended with 0, and the game's paks were deleted.

**Cause.** A game of ten files or fewer need only keep a program, since [it can lose most of its files in an ordinary release](../guarding-a-release.md).

**Fix.** A small game's next build is refused if it has under a quarter of the old bytes, and none of the old paths but for programs and folders.

The rest cannot be told from a right release. An add-on of a program and a large pak is, file for file, a version whose data was packed anew under another name. One that also has the game's licence or a library is a version that drops its paks.

**Test.** `an_add_on_that_brings_the_games_program_along_is_refused`, which was the expected failure.

**Cost.** A small game that really shrinks so needs `--force` once. In a model of 20,000 random histories of three versions, each lacking any path one time in four, this refuses about 120 more. 344 have a version that is only its program, which was refused already.
Counting only kept files that have bytes would have refused 1,354 more.

**Still open.** An add-on, or a folder of changed files, that includes the program replaces a game of ten files or fewer if it has a quarter of the game's size, or another of its files. Only the game's own files go. Read the `drops` lines of `release`, and give an add-on its own `--product`.
The expected failure is `a_large_add_on_with_the_games_program_is_refused`.
