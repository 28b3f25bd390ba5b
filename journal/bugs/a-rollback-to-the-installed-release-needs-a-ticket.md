# A rollback in mid-download demanded a ticket for the installed release

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients.

**How it showed.** The channel went back to the installed release while the next was being fetched. The update reported `needs_ticket`, waited, and exited with 4, though the game was up to date.

**Cause.** An update asked for a ticket at every change of release.

**Fix.** For the installed release it first goes on without one, and asks only if it has something to fetch.

**Test.** `a_rollback_to_the_installed_release_needs_a_ticket_only_for_a_repair`.

**Cost.** A game that does need a repair is hashed twice.
