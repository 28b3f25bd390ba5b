# A rerun of `revoke` takes the name's new key

Found as new. Severity S3. Mended.

**Found by.** An independent trial.

**Promises.** None.

**How it showed.** `revoke ci` exited with 7, since an origin was off. The studio granted `ci` to a new key, and ran `revoke ci` again as the error had told it to. The new key was revoked.

**Cause.** A name is free as soon as its key is stopped, which is the first of `revoke`'s two steps. `revoke NAME` means the key that has the name now.

**Fix.** `revoke` frees the name in a last change, once all else is confirmed, and `grant` refuses it until then. Asking the origins in `grant` was rejected, since one that is off would block the name long after the revocation.

**Test.** `a_revocation_that_is_run_again_spares_a_key_granted_meanwhile`.

**Cost.** One more change of the ledger for each granted key that is revoked.
