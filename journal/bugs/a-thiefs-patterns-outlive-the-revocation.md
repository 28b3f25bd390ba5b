# A thief's `--keep` outlives the revocation

Found as new. Severity S1. Mended.

**Found by.** The independent test of the operator's tools, on real processes.

**How it showed.** A thief pushed its own program with `--keep`. After `withdraw` and `revoke`, the clean push inherited that, and players kept the thief's program.

**Cause.** A push built on the channel's live release, whoever had made it.

**Fix.** A revoked key's release is no default base, and no guard defends it.

**Test.** `nothing_is_inherited_from_a_revoked_keys_release`.

**Cost.** Patterns that an honest job added with that key must be given again, unless `revoke --keep` has kept its release.
