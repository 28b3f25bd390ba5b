# An `amend --add-origin` that has failed cannot be run again

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The first run could not write the site. The second exited with 7, and so did every later one.

**Cause.** It waited for an answer from the very origin that the first run had added, which is started only afterwards.

**Fix.** If the lists are as the command asks already, and only that origin is silent, the first run's statement is spread again. That can undo no other.

**Test.** `an_origin_is_added_by_a_second_run_after_a_first_that_could_not_write_the_site`, which failed before.
