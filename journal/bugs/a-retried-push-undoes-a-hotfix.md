# A push that is run again undoes a hotfix

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** The push of 1.1 was killed, 1.2 went live, and the first job was run again. It took players back to 1.1.

**Cause.** The second run dropped the first one's entry, and drew a new number.

**Fix.** An open push keeps its turn across a kill or a failure, and a release keeps it after the commit. See [a channel's history](../a-channels-history.md).

**Test.** `a_push_that_was_killed_or_has_failed_yields_to_a_hotfix_however_often_it_is_run`.

**Cost.** A failed push's entry stays until `prune` gives it up. After that, the job is a new push.
