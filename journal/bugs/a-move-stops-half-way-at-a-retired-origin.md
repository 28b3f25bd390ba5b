# A move that stops at a retired origin says that nothing was written

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The live release had dropped an origin. `amend CHANNEL --move-origin` moved it, and exited with 7 for the earlier release, which still listed that origin. It said that nothing was written.

**Cause.** The error for one release was given as the whole command's.

**Fix.** It says which release lacks the move, and that a retired origin needs `--origins-down`.

**Test.** `a_move_that_stops_at_a_retired_origin_says_how_far_it_has_come`, which failed before.
