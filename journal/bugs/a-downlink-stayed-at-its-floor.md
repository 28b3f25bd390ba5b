# A player whose estimate of its downlink had collapsed could stay at a few kB a second

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check saw two real players, on cores that were short of time, receive no block for 25 and 49 s while six neighbours were sending.
In the controller's model, three seconds of late wake-ups at a nearly idle player left a line of 40 Mbit/s at 6 to 20 kB/s for the 15 s that followed. The
real runs were not repeated, so that this was their cause is likely and not shown.

**Cause.** Lateness looks like a queue, so the speed fell to what was arriving, which was only chatter. At that speed the chattering links count for most of
the division, so the one that had blocks was held to four packets a second, the total was never used, and no higher speed was ever proven.

**Fix.** Under 1 Mbit/s, while the queue is empty and some link is at its cap, the total grows by half in each second, up to four times. Any queue ends that. The
model's line is then full again within 8 s.

**Test.** `a_speed_that_has_fallen_to_the_floor_recovers_among_links_that_only_chatter` in `crates/pacing/src/downlink/tests.rs`.

**Cost.** On a model line that really is under 1 Mbit/s, with one sender, the longest queue is up to 55 ms longer. The mean is at most 4 ms longer.

**Independent check.** A real player filled its line of 40 Mbit/s again within 3 s, each of three times that it had been cut to 60 kbit/s. On a line of 600 kbit/s with five senders, the mean queue
in the first 15 s was 336 ms with this fix and 204 ms without it, in five runs each, and as many blocks came.
