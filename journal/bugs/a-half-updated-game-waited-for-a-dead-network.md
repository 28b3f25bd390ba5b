# A half updated game waited minutes for a dead network

Found as new. Severity S3. Mended.

**Found by.** The independent test of the clients.

**How it showed.** With every packet dropped, the next update finished the game only after 85 to 150 s.

**Cause.** It was finished from the disk only once the channel's fetch had failed.

**Fix.** It is finished once that fetch has taken 5 s.

**Test.** `a_half_updated_game_is_finished_while_its_channel_is_silent`.

**Cost.** None.
