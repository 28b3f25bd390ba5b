# The pin remembered a release that was never installed

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** A game with no record got its first pinned update, which was killed before its first change. The studio went back to the old
release, and every later update exited with 3, "older than the installed version".

**Cause.** The record was taken back, but the pin's copy of it was not.

**Fix.** The note of what was before holds that too, and it is put back first.

**Test.** `a_pin_does_not_remember_a_release_that_was_taken_back` in `crates/update/src/install/tests/untouched.rs`, which fails without the fix.

**Cost.** That note has one more field, so one that an earlier build left is not read, and its update counts as begun. No released build wrote one.

**Independent check.** An independent tester found the same after a rewrite that was refused, which takes the record back too. That is mended: `the_pin_then_forgets_that_release_though_the_game_has_no_record`
in `crates/update/src/install/tests/odd_disks.rs` fails without it.
