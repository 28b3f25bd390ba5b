# The answer to a late command followed the `error`

Found as new. Severity S3. Mended.

**Found by.** An independent tester of `get` and `update`.

**How it showed.** With a stream of commands, the last line of a stopped run was not its `error` in 10 runs of 20.

**Cause.** The thread that answers commands runs until the process ends.

**Fix.** The `error` closes the stream of events.

**Test.** `no_answer_to_a_late_order_follows_the_error` in `crates/cli/tests/commands/streams.rs`.

**Cost.** A command that comes after the `error` gets no answer, like one that comes after the exit.

**Independent check.** An independent tester ran the first case again, and the `error` was the last line in 20 runs of 20.
