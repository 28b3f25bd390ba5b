# Whoever had many tickets could fill a holder's memory with suspects

Found as new. Severity S2. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** By reading, and then in the rules' rig: every one of 200 suspects from one neighbour waited for the workers, with its block.

**Cause.** A true suspect costs its sender nothing, and a holder reads a whole generation to judge each. Nothing limited those that waited, and on an open
patch each can be against a new key.

**Fix.** They take 32 MiB at most, and one link has no more places than are left. A suspect that finds none is not acknowledged, so an honest accuser pauses,
and goes on to its other neighbours or begins again.

**Test.** `suspects_that_come_faster_than_they_are_judged_wait_only_in_so_much_memory` in `crates/protocol/tests/rules/memory.rs`.

**Cost.** While a holder is that far behind, an accuser may have to send its block again.

**Independent check.** A second developer read the fix and undid it, and the test then failed. Reading found no way past the limit. A link takes half of what is left, so nine colluding links can
fill all places, and an honest accuser then competes with them for each that comes free. That was not run.
