# Nothing could stop a job that was fetching its manifest

Found as O11. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** `patchswarm_free` blocked for 26 s, `stop` got no answer, and SIGTERM killed the process with no exit code. A poll for events with
no timeout waited for another thread's wait.

**Cause.** The fetch took no controls, and ran before signals and commands were set up. The wait for events held a lock.

**Fix.** Signals and commands are heard from the start, and the fetch is raced against a stop. A poll waits for the lock no longer than its own
timeout.

**Test.** `the_fetch_of_a_manifest_can_be_stopped` in `crates/cli/tests/commands/stopping.rs`, and `a_poll_does_not_wait_for_another_threads_wait` in
`bindings/c/src/job.rs`.

**Cost.** None.
