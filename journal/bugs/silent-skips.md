# Tests passed without running, and said nothing

Found as C8. Severity S3. Mended.

**Found by.** The independent review of the checker and the tests.

**How it showed.** Without root, nginx, Chromium or promtool, the tests that need them passed and printed nothing. The household test skipped on
any error in building its network.

**Cause.** They said `SKIPPED` with `eprintln!`, which the harness hides for a test that passes.

**Fix.** They write to `stderr()` itself. The household test skips only for the reasons in `NO_NAMESPACES`, as the fault tests do.

**Test.** `no_test_skips_where_the_harness_hides_it` in `lab/tidy/tests/tree/skips.rs`.

**Cost.** None.
