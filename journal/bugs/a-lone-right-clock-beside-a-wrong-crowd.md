# A lone right clock is refused beside a wrong origin and a crowd that is wrong in another way

Found as B34. Severity S2. Open.

**Found by.** An independent tester of the fixes, on real processes.

**How it showed.** The only origin was 5 s ahead, and three players 10 s behind. A fourth, whose clock was right, was refused and never saved, in 3 runs of 3. With a second right one, all saved.

**Cause.** Set every clock there 10 s ahead. The three are then right, the origin is 15 s ahead and the fourth 10 s. Every message is the same but for a shift of all wall clocks.
5f asks that the fourth be served in one history, and 5e that it be refused in the other.

**Fix.** With no other source of time, none can keep both. A third time is served [once those who tell it would outvote the origin by themselves](a-third-time-was-refused.md). If one voice were enough, an outvoted origin would refuse no wrong clock at all.
The promises are left as they were.

Left to try: origins check their clocks against signed time from outside, such as NTS or Roughtime, and take no votes from players. Or no player goes by its own clock, which is what `--correct-clock` does.

**Test.** The expected failure below, in `lab/sim/tests/wrong_origins.rs`.

**Cost.** None.

**Still open.** If an origin's clock is wrong, and most of its neighbours share another wrong time, players with right clocks are refused. That lasts until they outnumber by two those who agree with the origin. Such a player says why it waits, and `--correct-clock` lets it go on.
The expected failure is `one_right_clock_finishes_beside_a_wrong_origin_and_a_crowd_that_is_wrong_in_another_way`.
