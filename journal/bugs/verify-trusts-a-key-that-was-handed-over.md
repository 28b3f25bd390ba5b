# `verify` trusts a key that was handed over

Found as new. Severity S1. Mended.

**Found by.** An independent test of the updater.

**How it showed.** A thief of the old key put a channel on the web. `update` refused it, but `verify` called the thief's files sound.

**Cause.** `verify` did not read the handovers that the install has seen.

**Fix.** It refuses them as `update` does, unless the release is the installed one.

**Test.** `verify_refuses_a_key_that_the_install_knows_to_be_handed_over`.

**Cost.** None.
