# Honest links were cut as stalled in a long simulated launch

Found as new. Severity S3. Mended.

**Found by.** [The launch of 1,000 players with all 40 GB](../the-launchs-time.md#what-stands-in-the-way).

**How it showed.** 3,727 links to honest peers were cut as stalled, which is about four for each player. No promise was broken.

**Cause.** The simulator's, and no real player's. It checks each saved file for itself, and those reads were charged to the player's drive on top of the save's own. So a player mixed nothing for one whole pass after its save,
which is 80 s for 40 GB at 500 MB/s, and its takers gave it up. A launch of 12 players whose pass takes 52 s showed it in 12 CPU-seconds: all 26 cuts came 25 to 33 s after the sender's save.

**Wrong guesses.** A block at the least share of a slow uplink; a restarted player's hashing; and a mix that is cancelled while the workers have it. Launches made for each cut nobody.
The last was a real gap all the same: such blocks were sent late, when they should have been refused. It is mended too.

**Fix.** The simulator's check takes no time on the drive.

**Test.** `a_player_that_has_saved_to_a_slow_disk_goes_on_serving`, and `blocks_that_are_cancelled_while_the_workers_mix_them_are_refused_and_not_sent`.

**Cost.** None. That small launch now cuts nobody, and its median wait is 487 s, not 518, with other changes too. The 40 GB have not been run again.
