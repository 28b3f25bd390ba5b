# `verify` and `update` aborted if the system refused them a thread

Found as new. Severity S3. Partly mended.

**Found by.** An independent tester of the clients.

**How it showed.** Under a limit on processes there was an abort, and no `error` event.

**Cause.** Three places started threads by a call that panics.

**Fix.** Hashing does without the thread, and the other two give an error.

**Test.** `verify_does_without_the_threads_that_the_system_refuses` in `crates/cli/tests/commands/update_faults.rs`, which fails without the fix.

**Cost.** None.

**Independent check.** An independent tester found a fourth place, the thread that shows a peer's reports in `get`, `seed` and `origin`. It now gives an error too:
`get_does_not_abort_whichever_of_its_first_threads_is_refused`, beside the other test, fails without that. The tester also saw `update` abort twice, when tokio was refused the first thread
for work that blocks. That is not mended.
An independent tester refused each of the first seven threads in turn: `verify` always succeeded. But `get` still aborted when its reports' thread was
refused, and `update` in its last look for a withdrawal.
With the last fixes that tester's script shows no abort, but another tester made `update` abort 6 times of 6 on four cores, by refusing the last look's first thread for blocking work.
An independent tester refused threads in turn, and `get` never aborted. `update` did, 6 times of 6, and `seed`, 3 of 3, when tokio was refused its
first thread for work that blocks.

**Still open.** `update` can abort with no `error` event if the system refuses it a thread during its last look for a withdrawal, before it has changed the game. Left to try: start that
runtime's thread for blocking work beforehand, by a call that can fail. The expected failure is `update_does_not_abort_whichever_thread_is_refused`.
