# `update` forgot a withdrawal that it had found beside the manifest

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** `update` read the withdrawal and exited with 11. Run again without that file, as behind a cache that still has the old 404, it
installed the release from an origin that had not been told.

**Cause.** Only a peer [stored such a statement](a-confirmed-withdrawal-was-lost.md), and the update ended before it had started one.

**Fix.** The update stores it in the state folder first.

**Test.** `an_install_remembers_one_that_lay_beside_its_manifest` in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** None.

**Independent check.** The fix was read, and its test run. Neither found a fault.
