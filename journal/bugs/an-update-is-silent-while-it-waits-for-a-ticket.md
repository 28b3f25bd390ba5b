# An update was silent while it waited for a ticket

Found as new. Severity S3. Mended.

**Found by.** An independent check of recorded swarms.

**How it showed.** After `needs_ticket` there was no event until the ticket came.

**Cause.** The heartbeat ended with the update to one release, before the wait for the next.

**Fix.** It lasts until the next release's update begins.

**Test.** `an_update_repeats_its_phase_while_it_waits_for_a_ticket` in `crates/cli/tests/commands/between_runs.rs`.

**Cost.** None.
