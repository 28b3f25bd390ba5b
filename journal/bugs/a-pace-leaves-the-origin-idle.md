# Beside slow players, a deadline was missed with the origin idle

Found as new. Severity S3. Mended.

**Found by.** An independent test of the swarm's promises.

**How it showed.** A player had taken only from two others with 1 Mbit/s up, and was then given a deadline of 12 s. It saved after about 20 s, though an idle origin could have sent all in 7.

**Cause.** Its downlink [seemed full at their rate](slow-senders-queues-pass-for-the-downlinks.md). Sources were asked for the smaller of two shortfalls, and that against a full downlink was none.

**Fix.** Once the download is halfway to needing a mirror, only the pace's shortfall holds.

**Test.** `nor_does_it_keep_a_player_behind_its_pace`, which was seen to fail without the fix. The script's players now save after 10.3 and 11.7 s. Its case with a mirror belongs to the other page.

**Cost.** A player whose line really is too slow for its pace takes more from sources, and less from other players.
