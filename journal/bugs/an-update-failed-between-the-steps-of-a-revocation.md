# An update failed between the steps of a revocation

Found as new. Severity S3. Mended.

**Found by.** The scene `month` of `scripts/test-service`, in which two players update without a pause while a granted key is revoked.

**How it showed.** An update exited with 11, "the studio has replaced a key; update again", though the same build was live again a moment later.

**Cause.** `revoke` withdraws a release in one change, and signs its build again in the next. An update that met the withdrawal looked once for a successor, and gave up if it came between the two.

**Fix.** After a withdrawal of that kind, an update goes on looking for 20 s.

**Test.** `an_update_between_the_two_steps_waits_for_the_second` in `crates/cli/tests/commands/revocations.rs`.

**Cost.** On a channel that gets no release again, the update exits 20 s later.
