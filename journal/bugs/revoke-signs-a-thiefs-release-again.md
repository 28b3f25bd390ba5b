# `revoke` signs a thief's release again

Found as new. Severity S1. Mended.

**Found by.** A review of `revoke`'s defaults.

**Promises.** None.

**Cause.** `revoke` signs each live release again, and cannot tell who has pushed it.

**Fix.** The owner's key signs again only a manifest that an owner has signed, or one whose id `--keep` names. Otherwise the channel steps back, or stops. That holds whichever key is revoked: revoking the admission key first would else have turned the thief's release into the owner's. `--stop-only` is gone.

**Test.** `a_thiefs_release_is_not_signed_again_and_its_channels_step_back_or_stop`, `revoking_another_key_does_not_sign_a_granted_keys_release_unasked`, and the random histories of a game's life.

**Cost.** A studio that only retires a key must give `--keep`, or its players go back a release or more.
