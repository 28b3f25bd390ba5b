# After a power cut, an update on a short disk may fetch its objects again

Found as new. Severity S3. Open.

**Promises.** None.

**Found by.** Seed 7110118 of the model of installs.

**How it showed.** An update was killed, and the power was cut during one to a later release. The next run had little disk. It planned to fetch 3 kB, and applied and deleted the objects that were there. It then planned again, fetched 83 kB, and ended with the right game.

**Cause.** Not traced. The first plan ends in a setback before its rewrite begins, and no segment is noted as faulty. That points to `drain`, which deletes an object even if a step that reads it has come out wrong. The seed fails alike without the rule that [prefers the smaller download](a-kill-on-a-short-disk-loses-part-of-a-pre-load.md). It has not been shown on the real programs.

**Still open.** After a power cut during a change of release, an update on a short disk may download again what it already had. The game ends up right. The expected failure is `a_short_disk_needs_one_plan_after_a_power_cut_in_a_change_of_release`.
