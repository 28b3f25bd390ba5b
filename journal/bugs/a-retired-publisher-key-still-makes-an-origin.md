# A retired publisher's key still makes an origin

Found as new. Severity S1. Mended.

**Found by.** An independent test of keys and handovers.

**Promises.** H6.

**How it showed.** An origin had been added with `amend`. After a handover, a thief of the old key worked out that origin's key, which a release of the new key still used, and confirmed that release after its withdrawal.

**Cause.** `amend` derives such a key from the publisher's, and `--keys` carried it on for ever.

**Fix.** The key's file names the key from which it was derived. `release` and `publish` carry that mark on, and refuse the key under another publisher. A file with no mark is recognised by the manifest to which the origin was added, in the folder of `--keys` or in any beside it. `--new-origin-key` replaces the key, and `promote` then stops serving the releases that have the old one.

**Test.** `an_origins_key_that_the_old_key_can_work_out_goes_into_no_release_of_the_new` and `a_derived_key_that_an_earlier_program_carried_on_is_refused_under_a_new_publisher`.

**Cost.** That origin must be restarted with its new key.

**What the first fix left.** Whoever has a retired publisher's key can work out the key of an origin that `amend` added under it. `release` does not notice such a key if an earlier version of patchswarm carried it on, and the release to which it was added no longer lies beside `--keys`. Replace it with `--new-origin-key` when you change the publisher's key.

**Why it stays.** Such a key is a hash over the release to which it was added, and without it looks like any other, so no check is possible.

**With the ledger.** A release's spare keys are random. Any origin's key that comes from a release from before ledgers is marked as if it were derived, and a later publisher's `release` refuses it. The tests are `an_origins_key_from_before_ledgers_goes_into_no_release_of_a_later_publisher` and `the_key_of_an_added_origin_does_not_follow_from_the_publishers_and_outlasts_a_handover`. The cost is one more secret file, and new keys for all origins at an old studio's next handover.
