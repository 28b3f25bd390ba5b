# A rollback after a move by release gets no warning

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** 1.1 named a new host for the origin. `promote` went back to 1.0 without a word, and players called the old host.

**Cause.** It warned only of moves by `amend`.

**Fix.** On a step back, `promote` warns of each origin that has another address in the release that it replaces, and names `--move-origin`. It does not refuse, since that very move may be what is being undone.

**Test.** `a_rollback_warns_of_an_origin_that_a_later_release_has_moved`.

**Cost.** None.
