# A channel that was never read stops all deleting

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin that followed a beta which had yet to be made kept every release.

**Cause.** Deleting waited for every channel.

**Fix.** A channel that is not there counts as empty, if no channel that the store holds can be it.

**Test.** `a_beta_that_has_never_been_made_keeps_nothing_from_being_deleted`.

**Cost.** None.
