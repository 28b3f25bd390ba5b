# A right clock is refused until a wrong origin has come to doubt itself

Found as new. Severity S3. Open.

**How it showed.** On real processes, a newcomer's first stamp came from an origin that had thawed 70 ms before, and it was refused for 0.7 s. In 66
simulated launches of 38 players and two liars, up to five right clocks were refused where an origin was frozen or wrong from its start. All finished.
In six of ten later histories, seeders and older players were refused too, for up to 0.5 s, when all the origins in their reach had just thawed.

**Cause.** A newcomer has no earlier time to hold against the stamp, and the origin has not yet heard the votes that make it doubt. A right origin and
a wrong newcomer begin in just the same way.

**Fix.** None yet. The checker excuses such a refusal, and counts it in `excused_misled`.

**Test.** The expected failure below, in `lab/sim/tests/wrong_origins.rs`.

**Cost.** None.

**Still open.** A peer with a right clock, above all a newcomer, can be refused for a moment by an origin whose clock is wrong, until enough of that origin's neighbours have told it their
time. The expected failure is `no_newcomer_is_refused_by_an_origin_that_was_wrong_from_the_start`.
