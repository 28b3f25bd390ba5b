# A channel on an absent share stranded a half updated game

Found as new. Severity S2. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** A killed update was run again while the disk with its channel was away. It ended with 1, though the same case by a URL was finished.

**Cause.** A file that could not be read was not among the errors after which the kept manifest is used.

**Fix.** It is now, and any other failure to load finishes the mix before it is reported.

**Test.** `a_half_updated_game_is_finished_under_a_new_token_and_at_an_address_that_gives_nothing`.

**Cost.** None.
