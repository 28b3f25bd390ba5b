# `withdraw` never succeeds beside a slow mirror

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** Under `--web-confirms`, a mirror had the withdrawal and took 4 s for each answer. `withdraw` exited with 7.

**Cause.** One limit of 20 s covered all the requests for a site's copy, which come one after another.

**Fix.** Such a copy is asked for again, for up to 160 s, if its mirror has answered.

**Test.** `withdraw_waits_for_a_slow_mirror_that_answers`.

**Cost.** A mirror that hangs on only those paths holds the command up for that long.
