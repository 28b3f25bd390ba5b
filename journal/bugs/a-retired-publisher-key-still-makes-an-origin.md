# A retired publisher's key still makes an origin

Found as new. Severity S1. Mended.

**Found by.** An independent test of keys and handovers.

**How it showed.** An origin had been added with `amend`. After a handover, a thief of the old key worked out that origin's key, which a release of the new key still used, and confirmed that release after its withdrawal.

**Cause.** `amend` derives such a key from the publisher's, and `--keys` carried it on for ever.

**Fix.** The key's file names the key from which it was derived. `release` and `publish` carry that mark on, and refuse the key under another publisher. A file with no mark is recognised by the manifest beside it. `--new-origin-key` replaces the key, and `promote` then stops serving the releases that have the old one.

**Test.** `an_origins_key_that_the_old_key_can_work_out_goes_into_no_release_of_the_new`.

**Cost.** That origin must be restarted with its new key. A key that an earlier version has already carried into a later release shows no trace of its source, so the changelog says to replace it.
