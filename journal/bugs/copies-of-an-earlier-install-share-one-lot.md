# Copies of an install that 8d381e4a made share one lot

Found as new. Severity S3. Open.

**Family.** Nuisances.

**Found by.** The independent test of the fixes to the player's side.

**Promises.** None.

**How it showed.** All 20 copies of such an install fell on one side of a rollout to 50%, even after the present program had updated it.

**Cause.** That program wrote a drawn lot and the seed of a named cohort to the same field of the profile, and both look random.

**Fix.** None yet. Drawing again would part the installs of an account that was named only once.

**Test.** The expected failure below.

**Cost.** None.

**Still open.** Copies of an install that 8d381e4a made all fall on one side of a rollout, unless each is given its own `--cohort`.
The expected failure is `copies_of_a_stored_install_fall_on_both_sides_of_a_rollout` in `crates/cli/tests/commands/stored_named.rs`.
