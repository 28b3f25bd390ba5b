# `release` gives a new origin the key of one that was retired

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** An address that had been left out was listed again some releases later, and silently got its old key.

**Cause.** [The fix for a hotfix's origins](a-hotfix-gets-a-second-key-for-an-origin.md) took a key from any release beside `--keys`.

**Fix.** It takes one only from a later release.

**Test.** `the_key_of_an_origin_that_was_left_out_does_not_come_back`.
