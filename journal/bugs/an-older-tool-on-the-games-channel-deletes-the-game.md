# An older tool that is promoted to the game's channel deletes the game

Found as new. Severity S1. Mended.

**Found by.** A review of the rules for the same game.

**How it showed.** One key signed a game and its editor, with no product. The editor's release was promoted to the game's channel by mistake. It had the lower number, and `update` put it in the game's place.

**Cause.** Any release with a lower number passed for a rollback, if its channel listed the installed one.

**Fix.** It must also be of the same line, name the product, or have been listed by that channel while the installed release was live.

**Test.** `a_channel_goes_back_to_what_it_has_had_but_a_tools_own_channel_needs_replace`.

**Cost.** Between releases with no product that `release` never compared, a rollback over a large update to one that the channel had dropped needs `--replace`.
