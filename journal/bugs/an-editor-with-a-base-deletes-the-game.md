# An editor's release that has a base deletes the game

Found as new. Severity S1. Partly mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** One key signed a game and its editor, with no product. Both had a licence, a library and a small crash handler. Given the editor's second release, `update` deleted the game.

**Cause.** An old build counted as [the game's forerunner](an-add-on-with-a-base-deletes-the-game.md) if the game had most of its paths, by count.

**Fix.** The game must also have the paths of most of its bytes.

**Test.** `an_editor_that_shares_a_small_program_with_the_game_needs_replace`. What is left was only reasoned, and has no test.

**Still open.** If one key signs a game and a tool with no `--product`, and most of the tool's files and bytes are at paths that the game has too, an update of the game's folder with the tool's release deletes the game. Give each a `--product`.
