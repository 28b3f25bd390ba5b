# The removal of a mirror could not be run again while the origin was down

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** The mirror had been added by an amendment. `amend --remove-mirror --origins-down` exited with 7, "run this again", and then with 2, "this
patch has no mirror".

**Cause.** Only a peer could show that the mirror had ever been listed.

**Fix.** If there is an amendment and no peer answers, a mirror that is not listed gets a warning, and the command goes on.

**Test.** `a_removal_can_be_run_again_while_the_origin_is_still_down` in `crates/cli/tests/commands/amendments.rs`. It was run without the fix, and failed.

**Cost.** In that case a misspelt URL is not refused until a peer answers. The command still exits with 7.

**Independent check.** An independent tester reran the first case, and both runs exited with 7.
