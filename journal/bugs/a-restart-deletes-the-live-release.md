# A restart deletes the live release

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A following origin's disk was full for a moment during a promotion. Restarted later with the web server down, it went by the older channel and deleted the live release.

**Cause.** The channel was written once, when it was news. And a kept channel counted as knowledge enough to delete.

**Fix.** The store's copy is compared at every reading, and written until it is right. Nothing is deleted until every channel has been read in this run.

**Test.** `nothing_is_deleted_on_the_word_of_a_kept_channel` and `a_channel_that_could_not_be_kept_is_kept_once_the_disk_takes_it`.

**Cost.** Old releases stay while a channel that the store has held cannot be read. `channel_failed` says so.
