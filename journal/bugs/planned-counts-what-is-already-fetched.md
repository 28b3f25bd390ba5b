# `planned` counted what was already fetched

Found as new. Severity S3. Mended.

**Found by.** An independent test of whole swarms under faults.

**How it showed.** It announced 5.2 MB, and 0.2 were fetched.

**Cause.** Once a download had begun on a guess, the plan took nothing for held.

**Fix.** What is held is noted before the guess starts.

**Test.** `a_plan_leaves_out_what_was_fetched_for_the_release_before`.

**Cost.** None.
