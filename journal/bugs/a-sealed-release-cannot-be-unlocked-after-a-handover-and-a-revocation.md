# A sealed release cannot be unlocked after a handover and a revocation

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store.

**How it showed.** The revocation signed the pre-load again with the new key. `unlock` then exited with 4 for either key.

**Cause.** The seal's key follows from the key that pushed the release, and `unlock` derived it only from the manifest's signer.

**Fix.** It derives the key from whichever it is given, and uses that if it opens the release.

**Test.** `a_pre_load_that_a_later_owner_has_signed_again_is_unlocked_by_the_key_that_pushed_it`.

**Cost.** None.
