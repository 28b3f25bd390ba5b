# A lost reply made the bill count twice

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** A seeder's 6.1 MB were billed as 12.2. A player whose reply was lost counted at both servers.

**Cause.** Seeders sent differences, and servers did not know each other's players.

**Fix.** A seeder sends the totals of its run, and servers keep the greatest. Each server shows the others its players of the last 30 s, and one gives up a player that both have counted.

**Test.** `a_seeders_bytes_are_billed_once_whoever_hears_of_them_and_again_after_its_restart` and `a_player_whose_replies_are_lost_counts_once_whether_or_not_the_servers_have_compared_meanwhile` in `crates/service/src/tally.rs`.

**Cost.** A server's view has up to 1 MB more in a launch. Servers that cannot reach the records for 30 s may still both count a player.
