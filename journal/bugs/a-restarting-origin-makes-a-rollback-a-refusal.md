# A restarting origin makes a rollback a refusal

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** A game had come by the beta, and the live channel was rolled back. While the origin restarted, `update` exited with 3 and advised `--allow-older`, whatever `--ask-for` said.

**Cause.** That step back needs an origin's word. The updater asked once, and took silence for a no.

**Fix.** If nobody answers, it waits for a yes as a commit does, reports `unconfirmed`, and exits with 13 after `--ask-for`.

The web's yes does not end that wait, since a stale copy has it too.

**Test.** `a_rollback_that_needs_an_origins_word_waits_for_one` and `a_rollback_that_needs_an_origins_word_waits_for_one`.

**Cost.** With no origin in reach, `status` takes some seconds longer over such a step, and exits with 13. A stale copy then makes `update` wait for `--ask-for`, where it was refused at once.
