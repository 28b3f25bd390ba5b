# After the upgrade, one look at a stale server makes a game refuse its own channel

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's tools.

**How it showed.** fea3be8c had installed a release that was then rolled back. The first update after the upgrade went to a second URL, which still had the old channel. The next, by the game's own channel, exited with 3.

**Cause.** The earlier note had no place for that copy, and got the second URL's. An earlier program's channel has no id either, so nothing tied it to its own.

**Fix.** A copy with no place gets none from being read again.

**Test.** `a_look_at_a_stale_server_leaves_a_game_of_the_first_format_its_channel`.

**Cost.** None.
