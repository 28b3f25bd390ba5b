# A promotion that fits is refused at first

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** A seeder had room for the listed releases, and no more. At each promotion it reported `ended`, failed its health check, and then copied the release from the web instead of the swarm.

**Cause.** It weighed the new release before it had deleted the dropped one.

**Fix.** A release that does not fit waits for up to 30 s while a dropped one has yet to be deleted.

**Test.** `a_release_waits_for_the_room_of_the_one_that_it_drops`.

**Cost.** None.
