# A revoked key's release number blocks later pushes

Found as new. Severity S3. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** A granted key pushed with the highest `--number`, and was revoked. The owner's second push after that was refused.

**Cause.** A new number was above those of all releases, withdrawn or not.

**Fix.** It is above those that stand, the running pushes', and its base's.

**Test.** `a_revoked_keys_number_is_not_inherited`.

**Cost.** None.
