# A finished beta fills a restarted server's disk

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A restarted server deleted no release again, until its disk was full, if a followed channel had been taken off the web, was refused after a handover, or had yet to be made while the store held a former channel.

**Cause.** Deleting waits until every channel has been read in this run.

**Fix.** While a channel is unread, a server still deletes a release that another channel has dropped, unless the unread one's kept copy lists it. Any other release in the store waits as before.

**Test.** `a_finished_beta_keeps_no_later_release_from_being_deleted`.

**Cost.** If the unread channel has come to list such a release meanwhile, the server fetches it again once it can read that channel.
