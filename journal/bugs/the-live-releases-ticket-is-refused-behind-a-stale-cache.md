# The live release's ticket is refused behind a stale cache

Found as new. Severity S3. Mended.

**Found by.** An independent test of the swarm.

**How it showed.** A cache gave the channel's earlier state, and the launcher had the live release's ticket. `update` exited with 4, and blamed the ticket.

**Cause.** Only a running peer heard the origins, and the ticket was refused before one started.

**Fix.** An update whose ticket does not fit first asks the origins for a later state of the channel, and goes on by that.

**Test.** `the_live_releases_ticket_is_enough_behind_a_stale_cache`.

**Cost.** A ticket that really is wrong is refused up to 3.5 s later. Once an install has seen the later state, the stale copy is refused with 3, as is promised.
