# `verify` forgets a withdrawal that the install knows

Found as new. Severity S1. Mended.

**Found by.** An independent test of launchers.

**How it showed.** An install had kept a withdrawal, for which `update` exited with 11. `verify` reported none.

**Cause.** It read only what lay beside the manifest.

**Fix.** It also applies the statements in the install's state folder, as `status` does.

**Test.** `verify_tells_of_a_withdrawal_that_only_the_install_has_kept`.

**Cost.** None.
