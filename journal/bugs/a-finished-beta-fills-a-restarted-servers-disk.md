# A finished beta fills a restarted server's disk

Found as new. Severity S2. Open.

**Found by.** An independent test of the servers.

**How it showed.** A restarted server deleted no release again, until its disk was full, if a followed channel had been taken off the web, was refused after a handover, or had yet to be made while the store held a former channel.

**Cause.** Deleting waits until every channel has been read in this run.

**Still open.** A channel that was not read may list any release as live, so its kept copy cannot allow deleting. The server shows `channel_failed`. Restart it without that channel in `--follow`.

**Test.** `a_finished_beta_keeps_no_later_release_from_being_deleted`, an expected failure.

**Cost.** None.
