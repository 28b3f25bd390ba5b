# Slow senders' own queues pass for the downlink's

Found as new. Severity S3. Open.

**Family.** Slow downloads.

**Found by.** An independent test of the swarm's promises.

**How it showed.** Beside four players with 1 Mbit/s up, `--playing` took 2.7 to 5.9 Mbit/s of a line of 20, and 10.4 alone. Beside two, a player that was given a deadline of 12 s took 25 of 30 MB from a mirror while the origin idled, in three runs of four.

**Cause.** The downlink's queue is the median of the links' waits. If most senders wait in their own uplinks, it seems full at their rate. Playing mode then takes half of that.
Under a short deadline, a mirror starts a twentieth of the time after the origin is asked. That is too soon for the downlink's speed to have risen, and it seems not to rise beside the mirror's bursts.

**What was tried.** [Asking sources whatever the downlink seems to carry](a-pace-leaves-the-origin-idle.md) meets the deadline with no mirror, and leaves these two cases.
Believing the shortest wait, or the largest sender's, was not built: one lying neighbour could then hide a real queue from a game.

**Promises.** L9, B2, M3.

**Still open.** Where most neighbours are players with slow uplinks, playing mode may use only an eighth of the line. A deadline of some seconds may then be met from a mirror while an origin is idle. The download finishes.
The expected failure is `playing_mode_takes_its_half_beside_senders_whose_own_uplinks_queue`.
