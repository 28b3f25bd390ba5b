# A few seconds of bad radio slowed a player for ten minutes

Found as new. Severity S3. Mended.

**Found by.** The independent test of the network layer.

**How it showed.** A line fell to 3 Mbit/s with 15% loss for a few seconds. The player then got 7 of its 50 Mbit/s for ten minutes, while its neighbours stood idle.

**Cause.** The line recovered during the race with TCP, which counted as TCP's win. The rate of the fault then capped all links by UDP, so they could never show that they carried more.

**Fix.** After a win, the cap rises by half for each second without loss. Loss puts it back for 4 s. The race ends once UDP carries 1.56 times its old rate for a second.

**Test.** `a_won_race_ends_soon_after_udp_has_recovered_and_not_before` in `crates/pacing/src/race.rs`.

**Cost.** Behind a lasting policer, the links that stay on UDP lose a third of their packets for one second in six.
