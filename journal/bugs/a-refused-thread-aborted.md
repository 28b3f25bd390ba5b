# `verify` and `update` aborted if the system refused them a thread

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** Under a limit on processes there was an abort, and no `error` event.

**Cause.** Three places started threads by a call that panics.

**Fix.** Hashing does without the thread, and the other two give an error.

**Test.** `verify_does_without_the_threads_that_the_system_refuses` in `crates/cli/tests/commands/update_faults.rs`, which fails without the fix.

**Cost.** None.
