# A standard input that did not block was taken for a stop

Found as new. Severity S3. Mended.

**Found by.** An independent tester of `get` and `update`.

**How it showed.** With `O_NONBLOCK` on standard input, `--commands` ended at once with 9. By the same fault, a full standard output that did not block lost events.

**Cause.** Any error counted as the end of the input, also the one that means "nothing yet". Errors in writing were ignored.

**Fix.** Reads and writes that would block are tried again.

**Test.** `an_input_that_does_not_block_has_not_ended` and `an_output_that_does_not_block_loses_no_line_when_it_is_full` in `crates/cli/tests/commands/streams.rs`.

**Cost.** Such an input is looked at every 10 ms.

**Independent check.** An independent tester ran 12 players whose streams did not block and whose output was full. A signal, `stop` and the end of the input each ended
the run in about 2 s, and a late reader got all 500 answers and then the `error`.
