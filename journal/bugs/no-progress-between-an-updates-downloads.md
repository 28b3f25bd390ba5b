# An update gave no `progress` between two downloads

Found as new. Severity S3. Open.

**Found by.** An independent tester, while checking every promise.

**How it showed.** On full cores, two updates went 3.4 and 4.7 s without a `progress` event, each between two downloads. That breaks E2.

**Cause.** `progress` is the peer's, and an update has a peer only while it downloads or lingers. In between, the first peer closes its links, the game is hashed again, and the next peer starts. There
are `phase` events meanwhile, but none while the update waits for the network or for a sync.

**Fix.** `/health` no longer takes that silence for a stall. The silence itself has no fix. The last `progress` could be repeated, but nobody knows beforehand that a second download will come. So every update would repeat it all through its last check and its commit, and a launcher's bar
would jump each second between that stale figure and the phase's own. The C library even gives it the phase `downloading`. We took that for worse than the gap, and did not try it.

**Test.** None but the expected failure.

**Cost.** None.

**Still open.** An update reports no `progress` while it has no download running, and for some seconds it may report nothing. That includes a wait for a yes. A launcher should show `phase` then, and not take the silence for a hang.
The expected failure is `an_update_reports_progress_while_it_has_no_peer`.
