# A retired key still speaks for its releases

Found as B82. Severity S1. Open.

**Found by.** An independent review of the manual's caveats.

**How it showed.** After a handover, a thief of the old key can still withdraw or amend the releases that it signed, and the new key cannot. The thief also deceives an install that pins the old key, and has not seen the handover.

**Cause.** A statement is checked against the manifest's own key, since a peer may have no channel.

**Still open.** After a handover, only the old key can withdraw or amend its releases, and its thief deceives any install that has not seen the handover. The first needs statements that carry the handover, which have not been built; a release of the new key ends it. For the second no fix is possible: such an install is shown the very bytes that it would see if there had been no theft. Pinning the new key ends it.
The expected failure is `the_new_key_can_withdraw_a_release_of_the_old`.
