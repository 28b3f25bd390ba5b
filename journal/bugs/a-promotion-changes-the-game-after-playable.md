# A promotion changed the game after `playable`

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A launcher started the game at `playable`. A hotfix was promoted while the later parts came, and the same run replaced files of the running game.

**Cause.** An update went on to the channel's next release whatever it had reported.

**Fix.** After `playable` it goes on to no other release. It ends with 14, or with 11 for a withdrawal.

**Test.** `a_promotion_does_not_change_a_game_that_was_called_playable`.

**Cost.** The later parts then wait for the next update.
