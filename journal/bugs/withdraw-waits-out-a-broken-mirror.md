# `withdraw` waits out a broken mirror

Found as new. Severity S3. Mended.

**Found by.** A look at the slowest tests.

**How it showed.** With a mirror that hung, or dropped each call after 4 s, `withdraw` took over a minute. A rollback on the same site waited for it.

**Cause.** It read each mirror with a player's patience, only to choose the words of its advice.

**Fix.** That look ends after 5 s. Reading a mirror back, where the web may confirm, ends after 20 s, and such a mirror counts as one that may still say yes.

**Test.** `withdraw_does_not_wait_out_a_mirror_that_hangs`.

**Cost.** Under `--web-confirms`, a mirror that needs over 20 s makes `withdraw` exit with 7.
