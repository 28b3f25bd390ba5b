# A handover ended a rollout

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**How it showed.** A handover named the live version, as the manual says. A rollout to 99% ended, and its players went back, with no word of it.

**Cause.** A handover is a promotion, and promoting the live release ends a rollout.

**Fix.** With `--previous-key`, naming the live release leaves a rollout alone.

**Test.** `a_handover_leaves_a_rollout_running`.

**Cost.** A rollout that a thief has begun goes on too, until the studio rolls it back or promotes again.
