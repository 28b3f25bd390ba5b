# An origin's key cannot be revoked

Found as B81. Severity S1. Partly mended.

**Found by.** An independent review of the manual's caveats.

**Promises.** 3a, 8a.

**How it showed.** A thief of `origin-N.key` can have bad blocks accepted and honest peers expelled, and can confirm a withdrawn release to players who reach only it.

**Cause.** A manifest names its origins' keys and its admission key for good, so that anyone can check a proof with the manifest alone.

**Fix.** `release --new-origin-key N` replaces one key for later releases, and keeps the others. `promote` then stops serving the releases that have the old key, and names each that is yet to be withdrawn. A withdrawal ends the key's power for every peer that hears of it, which is as far as a statement that revoked one key could reach.

**Test.** `an_origins_key_that_the_old_key_can_work_out_goes_into_no_release_of_the_new` and `a_release_that_retires_the_first_origin_is_served_by_the_second`.

**Cost.** The release must be made again.

**Still open.** A stolen origin's key or admission key keeps its power over the releases that name it, until they are withdrawn. A player who has only a manifest, and reaches only the thief, is deceived even then. The expected failure is `an_origins_key_that_has_been_replaced_confirms_no_earlier_release`.

**Why it stays.** For a player who reaches only the thief no fix is possible: the thief can send it the very bytes that the true origin would have sent before the theft.
