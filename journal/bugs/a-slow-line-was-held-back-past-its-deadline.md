# A pace held a slow line back until it could not meet the deadline

Found as new. Severity S3. Mended.

**Found by.** A simulation of `kestrel-20th-due`, on seed 7.

**How it showed.** A player on 75 Mbit/s that came at 90 s saved at 366 s, for a signed deadline of 360. It had taken 34 to 63 Mbit/s for 165 s, while the seeders had room.

**Cause.** A paced download may fall behind as far as nine tenths of its best second's rate could make up. Blocks that share a line end in bursts, so that second was faster than the line.

**Fix.** Once its downlink has been full, a player also keeps within nine tenths of the speed that the transport has measured, even if that is ahead of a straight line. See [the journal](../meeting-a-deadline.md).

**Test.** `a_line_that_barely_meets_the_deadline_is_not_held_back_on_the_word_of_its_best_second`.

**Cost.** None that shows: the studio's share was 35.1% with and without it.
