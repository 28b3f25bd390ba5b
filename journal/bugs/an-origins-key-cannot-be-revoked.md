# An origin's key cannot be revoked

Found as B81. Severity S1. Partly mended.

**Found by.** An independent review of the manual's caveats.

**How it showed.** A thief of `origin-N.key` can have bad blocks accepted and honest peers expelled, and can confirm a withdrawn release to players who reach only it.

**Cause.** A manifest names its origins' keys and its admission key for good, so that anyone can check a proof with the manifest alone.

**Fix.** `release --new-origin-key N` replaces one key for later releases, and keeps the others. `promote` then stops serving the releases that have the old key.

**Test.** `an_origins_key_that_the_old_key_can_work_out_goes_into_no_release_of_the_new`.

**Still open.** A stolen origin's key or admission key keeps its power over the releases that name it. A statement could revoke it for the peers that hear of it, but not for a player who reaches only the thief. That has not been built.
The expected failure is `an_origins_key_that_has_been_replaced_confirms_no_earlier_release`.
