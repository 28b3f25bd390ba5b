# A frozen origin that only one peer could reach refused every newcomer for good

Found as new. Severity S2. Mended.

**Found by.** A developer, in a stress launch with wrong origins (seed 32006752).

**How it showed.** The only origin lost 8 s in a freeze. Its one neighbour and the peers behind that had seen its time go back, and went on. Five players who came later were refused, and never saved.

**Cause.** It takes two neighbours to make an origin doubt its clock, so that a wrong clock cannot pass by being the only caller.

**Fix.** One is enough if its wall clock and its monotonic one have leapt ahead of the origin's together. No fault of that neighbour's looks like this: a step moves only one of them, and a freeze holds both back. The origin
keeps the last vote to have left, since a long freeze ends the link.

**Test.** `a_frozen_origin_that_only_one_seeder_reaches_refuses_no_newcomer` in `lab/sim/tests/wrong_origins.rs`.

**Cost.** A liar that is an origin's only neighbour can make it doubt its clock, as any two could already. [A neighbour that never heard the origin before](one-wrong-origin-refuses-right-clocks.md) still cannot.
