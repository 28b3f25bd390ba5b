# A peer said `withdrawn` before that was on its disk

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check killed an origin with a slow disk as soon as it had said `withdrawn`. Restarted, it served the patch again.

**Cause.** The publisher's receipt waited for the sync, but the event did not.

**Fix.** The event waits until the write has ended. If that fails, it comes after a warning, and the write is tried again every second.

**Test.** `an_origin_that_has_said_withdrawn_has_it_on_the_disk` in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** None.

**Independent check.** The fix was read, and its test run. A failed write does not hold the event back. A stop waits for a write that is under way.
