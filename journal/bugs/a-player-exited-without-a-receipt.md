# A player exited without confirming a withdrawal that it had kept

Found as new. Severity S3. Mended.

**Found by.** A developer, when a new test failed.

**How it showed.** `withdraw --peer` named a player that had just started, which stopped as it should. The command said that no peer had confirmed,
and exited with 7.

**Cause.** The player had turned the caller away, but had read its statement too, so the receipt had no link to go by. Likewise a link was closed
after 2 s, even if its receipt was still waiting for our own sync. A source is called again, but a player has gone by then.

**Fix.** In the first case the player stays for 2 s, to be called again. In the second the link stays open until the sync has ended.

**Test.** `a_player_that_has_hung_up_on_the_publisher_still_confirms_it` and `a_player_with_a_slow_disk_confirms_it_before_it_exits` in
`crates/cli/tests/commands/withdrawals.rs`.

**Cost.** Such a player exits 2 s later.

**Independent check.** An independent tester named 20 players that had just started, one in each `withdraw`. Every command exited with 0 and every
player with 11; a slow disk was not tried.
