# A rollback with no record kept the withdrawn release's files

Found as new. Severity S1. Mended.

**Found by.** An independent test of whole swarms under faults.

**How it showed.** A release added a pak and was rolled back. For a player who had lost `.patchswarm`, the pak stayed, and `update` and `verify` ended with 0.

**Cause.** An older release cannot list a newer one's files, and nothing else was asked.

**Fix.** With no record, `update` and `verify` read the manifests of the later releases that the channel lists. An outage of the web fails the run, so that the one chance is not missed.

**Test.** `a_rollback_with_no_record_removes_what_the_later_release_added`.

**Cost.** Those manifests are fetched once. If the studio has deleted one, or there is no channel, nothing knows its files; the first case gives a warning.
