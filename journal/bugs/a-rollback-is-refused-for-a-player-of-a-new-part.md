# A rollback was refused for a player of a new part

Found as new. Severity S3. Mended.

**Found by.** An independent test of a studio's work.

**How it showed.** A release added Polish and was rolled back. A player who had chosen only Polish got exit code 2, and kept the withdrawn release.

**Cause.** A release with none of the remembered parts was always refused.

**Fix.** A step back to a lower number passes them over. The choice is kept, so the fix brings the part back.

**Test.** `a_rollback_passes_over_the_only_chosen_part_and_the_fix_brings_it_back`.

**Cost.** That player has only the files that are in no part meanwhile. `status` shows that no part is chosen.
