# A new token in the URL stranded a half updated game

Found as new. Severity S2. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** An update was stopped in a rewrite, and the channel expired. With a new `?token=`, the next run ended with 13 and left the pak out of the game.

**Cause.** The kept manifest was filed under a hash of the whole URL.

**Fix.** That hash leaves out the login and the query. At any other address the error stands, but the mix is finished first.

**Test.** `a_half_updated_game_is_finished_under_a_new_token_and_at_an_address_that_gives_nothing`.

**Cost.** None.
