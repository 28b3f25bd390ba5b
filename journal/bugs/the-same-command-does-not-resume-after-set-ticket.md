# The same command did not resume after `set_ticket`

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** An update took a new ticket by `set_ticket`, and was stopped. It said to run the same command again, which ended with 4.

**Cause.** The new ticket was never stored, and a given ticket always won over a stored one.

**Fix.** The state folder keeps it, as `ticket.PATCH`, and a peer takes whichever ticket fits.

**Test.** `the_same_command_resumes_with_the_ticket_that_was_sent` in `crates/cli/tests/commands/between_runs.rs`.

**Cost.** A small file for each release to which an update has switched.
