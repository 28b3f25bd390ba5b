# A ticket for the live release was refused after a rollback

Found as new. Severity S3. Mended.

**Found by.** The independent test of installs.

**How it showed.** A new ticket from `ticket --this-release` gave exit 4 to a player of the withdrawn release.

**Cause.** That player is given the way back, which has another id.

**Fix.** A ticket for a live release admits to the ways back that its channel offers, and `needs_ticket` names the live release.

**Test.** `a_ticket_for_the_live_release_admits_to_the_way_back`.

**Cost.** None.
