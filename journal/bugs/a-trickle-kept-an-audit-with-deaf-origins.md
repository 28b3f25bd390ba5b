# A trickle of blocks kept an audit with two deaf origins

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the core.

**How it showed.** Two origins spoke but heard nothing. A player on a slow line, with two honest seeders, took 2.2 to 2.7 key intervals to expel a
polluter.

**Cause.** Other holders are asked only when the origins have been silent for a quarter of an interval. Each block that became overdue was put to the
origins anew, and started that wait again.

**Fix.** The wait runs from the oldest audit since the origin's last answer.

**Test.** `nor_do_two_while_more_blocks_of_the_generation_keep_coming`.

**Cost.** None.
