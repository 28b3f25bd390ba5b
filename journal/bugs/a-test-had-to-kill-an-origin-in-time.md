# A test failed if it did not kill an origin in time

Found as new. Severity S3. Mended.

**Found by.** A developer, while running the tests on a busy machine.

**How it showed.** `an_origin_killed_in_a_mass_conviction_keeps_what_it_declared_and_learns_the_rest` failed once, with "the kill came too late to show anything".

**Cause.** The test was wrong, not the origin. It had to kill the origin before that had all 1,500 proofs, which is a race.

**Fix.** A launch in which a kill came too late must still pass every check, and another is then run, up to eight in all. The test passes only with a launch in which all three kills came in time.

**Test.** That test, in `crates/cli/tests/commands/evidence.rs`. Its sizes and checks are as they were.

**Cost.** None.
