# A tool that shares an installer with the game deletes it

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** A game was released on its dedicated server's keys, with no product. Both had the same large installer. The server's next release replaced the game.

**Cause.** Only the loss of the largest program ended a line, and that was the installer.

**Fix.** A build also ends the line if it drops any program and adds another.

**Test.** `an_installer_that_a_tool_shares_with_the_game_does_not_join_their_lines`.

**Cost.** The way back over a large update that exchanged a helper program may need the game's channel, or `--replace`.
