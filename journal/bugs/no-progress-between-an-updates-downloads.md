# An update gave no `progress` between two downloads

Found as new. Severity S3. Open.

**Family.** Nuisances.

**Found by.** An independent tester, while checking every promise.

**Promises.** E2.

**How it showed.** On full cores, two updates went 3.4 and 4.7 s without a `progress` event, each between two downloads. That breaks E2.

**Cause.** `progress` is the peer's, and an update has a peer only while it downloads or lingers. In between, the first peer closes its links, the game is hashed again, and the next peer starts. There
are `phase` events meanwhile, but none while the update waits for the network or for a sync.

**Fix.** While no peer runs and nothing has been said for a second, the last `progress` is repeated, and then the phase, so that a bar which follows both ends on the phase. The peer also stays until the commit
when its budget for uploads is spent, which had caused the longest gaps. `/health` does not take such a time for a stall.

**Test.** `the_last_figures_are_told_again_with_no_rate_and_then_the_phase`, `an_update_that_has_no_peer_repeats_its_phase_while_it_waits`.

**Cost.** One thread.

**Why not sooner.** Until the game has been checked, the download's size is unknown. An earlier `progress` could only say 0 of 0 bytes, which reads as finished,
and E9 promises that a run which fetches nothing has none.

**Still open.** An update reports no `progress` event before its first download, and so none at all if it has nothing to fetch. It repeats `phase` about once a second instead. Figures such as the number of expelled peers are known only once it has joined the swarm.
The expected failure is `an_update_reports_progress_while_it_has_no_peer`.
