# Wrong clocks that are most of an origin's neighbours are not refused

Found as new. Severity S3. No fix is possible.

**How it showed.** In seeds 26000248 and 26001975 a group of players that was 1.5 to 2 `S` behind held most of the votes at right origins, and was
served. The checker reports 5e. It excuses the same when the group is further off, since the origin then doubts itself.

**Cause.** The origin is right, and its players are 600 ms behind. Or it is 300 ms ahead, and they are 300 ms behind. Every message is the same
but for a shift of all wall clocks. 5e asks that they be refused, and 5f that they be served.

**Fix.** None can keep both. They are served, since no check of a block rests on a clock, and [refusing them](two-small-clock-errors.md) strands
right players. The promises and the checker are left as they were.

**Test.** The expected failure below, in `lab/sim/tests/wrong_origins.rs`.

**Cost.** None.

**Still open.** If most of an origin's neighbours share a wrong time, or lie, clocks that agree with them are served. No bad block passes for it.
The expected failure is `wrong_clocks_are_refused_though_they_are_the_majority`.
