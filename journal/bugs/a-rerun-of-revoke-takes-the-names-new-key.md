# A rerun of `revoke` takes the name's new key

Found as new. Severity S3. Open.

**Found by.** An independent trial.

**Promises.** None.

**How it showed.** `revoke ci` exited with 7, since an origin was off. The studio granted `ci` to a new key, and ran `revoke ci` again as the error had told it to. The new key was revoked.

**Cause.** A name is free as soon as its key is stopped, which is the first of `revoke`'s two steps. `revoke NAME` means the key that has the name now.

**Fix.** None yet. [The manual](../../docs/stolen-keys.md) says to wait. `grant` could refuse a name whose revocation has not ended.

**Test.** The expected failure below, in `crates/cli/tests/commands/revocations.rs`.

**Cost.** None.

**Still open.** If a name is granted again before its `revoke` has succeeded, the next `revoke NAME` revokes the new key and withdraws what it has pushed. Wait with the grant, or give `revoke` the old key's id.
The expected failure is `a_revocation_that_is_run_again_spares_a_key_granted_meanwhile`.
