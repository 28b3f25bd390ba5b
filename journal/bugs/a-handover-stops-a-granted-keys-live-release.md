# A handover stops a granted key's live release

Found as new. Severity S2. Open.

**Found by.** An independent trial.

**Promises.** None.

**How it showed.** A build job had pushed the live release with a granted key. After a handover on another channel, the live channel's players could not update, and exited with 3.

**Cause.** A handover revokes every granted key, and players refuse a release that a revoked key has signed. Only `revoke` signs such a release again.

**Fix.** None yet. The handover exits with 5 and names the `revoke` to run, which `a_handover_says_how_to_sign_a_granted_keys_live_release_again` shows. It could sign those releases again itself.

**Test.** The expected failure below, in `crates/cli/tests/commands/revocations.rs`.

**Cost.** None.

**Still open.** After a handover, a channel whose live release a granted key has signed gives no update. The handover exits with 5. Run the `revoke` that it names, with the new key.
The expected failure is `a_granted_keys_live_release_is_still_given_after_a_handover`.
