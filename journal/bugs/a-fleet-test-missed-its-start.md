# A test of fleets could miss its own start

Found as new. Severity S3. Mended.

**Found by.** A developer, who ran the tests over and over on crowded cores.

**How it showed.** Both launches of `lab/cli/tests/fleet.rs` ended with "the start has passed", once in six passes.

**Cause.** The test allowed 5 s for setting up.

**Fix.** It allows 20 s. The launch, which begins after that, is unchanged.

**Test.** The same two.

**Cost.** 15 s more in `scripts/test`.
