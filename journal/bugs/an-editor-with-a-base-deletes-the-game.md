# An editor's release that has a base deletes the game

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** One key signed a game and its editor, with no product. Both had a licence, a library and a small crash handler. Given the editor's second release, `update` deleted the game.

**Cause.** An old build counted as [the game's forerunner](an-add-on-with-a-base-deletes-the-game.md) if the game had most of its paths, by count.

**Fix.** An install guesses at forerunners only [where lines have gaps](an-earlier-programs-install-cannot-leave-a-large-beta.md). `release` signs the builds from which a release descends, and two releases with one in common are [of one game](../../crates/update/src/format/kinship.rs).
Any other must pass the comparison that `release` makes. A build that was forced, or that drops the earlier one's program, begins a line of its own. A first fix weighed the old build's bytes, and missed a tool that is mostly the engine.

**Test.** `an_editor_that_shares_a_small_program_with_the_game_needs_replace`, `a_tool_that_is_mostly_the_games_engine_needs_replace` and `a_game_that_was_released_on_its_editors_keys_is_not_replaced_by_the_editor`.

**Cost.** The index has a new addition, of at most 4 KiB, which earlier programs cannot read. An install has one more note. Between releases that `release` never compared, a step back over a large update may need a channel or `--replace`.
