# A restarting origin makes a rollback a refusal

Found as new. Severity S3. Partly mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** A game had come by the beta, and the live channel was rolled back. While the origin restarted, `update` exited with 3 and advised `--allow-older`, whatever `--ask-for` said.

**Cause.** That step back needs an origin's word. The updater asked once, and took silence for a no.

**Fix.** If nobody answers, it waits for a yes as a commit does, reports `unconfirmed`, and exits with 13 after `--ask-for`.

**Test.** `a_rollback_that_needs_an_origins_word_waits_for_one`.

**Cost.** With no origin in reach, `status` takes some seconds longer over such a step, and exits with 13. The refusal below also comes some seconds later.

**Still open.** Under `--web-confirms`, a rollback of a game that came by a manifest or another channel is refused with exit 3 while no origin answers. A later run succeeds.
The expected failure is `a_rollback_waits_for_an_origin_where_the_web_confirms`.
