# `cancel` of a half updated game deleted the download that it said was kept

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** In 5 cancels of 12, during a download for a game that was half updated, `payload.partial` was gone.

**Cause.** The cancel was passed on to the peer, which deleted its download unless the update had stopped it first.

**Fix.** The peer is only stopped. The update then deletes the download, unless the game needs it.

**Test.** `a_cancel_only_stops_the_peer` in `crates/update/src/swarm.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** An independent tester reran the first case, and the download was kept in 12 cancels of 12.
