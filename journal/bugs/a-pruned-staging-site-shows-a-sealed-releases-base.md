# A private base that was taken off staging goes to production in clear

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A candidate's manifest had been deleted from staging, where a sealed release was built on it. `promote --copy` from there put the candidate's objects on the public site.

**Cause.** The copy was refused only if an open manifest was found that has the object.

**Fix.** [The note of what is in clear](a-sealed-release-over-its-base-shows-the-base.md) goes with each copy, so it counts on any machine.

**Test.** `a_private_base_that_was_taken_off_staging_does_not_leave_it_with_its_sealed_release`, which failed before.
