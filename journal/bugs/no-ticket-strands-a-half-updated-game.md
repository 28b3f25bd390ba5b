# With no ticket, a half updated game was not finished

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A launcher that was offline left an empty file for its ticket. `update` ended with 4, and the game stayed a mix.

**Cause.** The command finished a mix if its manifest or the update failed, but not if its options did.

**Fix.** Any failure before the update starts finishes the mix first.

**Test.** `an_empty_ticket_does_not_keep_a_game_half_updated`.

**Cost.** None.
