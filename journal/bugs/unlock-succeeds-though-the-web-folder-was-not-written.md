# `unlock` succeeds though the web folder was not written

Found as new. Severity S2. Mended.

**Found by.** An independent test of untried leads.

**How it showed.** With the web folder's disk full, `unlock` exited with 0. A player who reached no origin never got the key.

**Cause.** That of [the same fault in `withdraw`](withdraw-succeeds-though-the-web-folder-was-not-written.md).

**Fix.** The commands share the code that now fails.

**Test.** `unlock_fails_while_the_channels_copy_cannot_be_written`. The reproducing script's releases now have `--web-confirms`, since its player reaches only the web.

**Cost.** None.
