# `status` cannot correct a clock

Found as new. Severity S3. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** With a clock that was a month fast, `status` exited with 13 where `update --correct-clock` succeeded.

**Cause.** Only the libraries' `status` had the option.

**Fix.** The command has it too.

**Test.** `a_clock_that_is_to_be_corrected_ends_no_channel`.

**Cost.** None.
