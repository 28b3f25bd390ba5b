# In a sandbox, the library forked its launcher

Found as new. Severity S3. Mended.

**Found by.** A review of the clocks.

**How it showed.** Under any filter of system calls, as in a container, the first peer forked the process. That runs a launcher's own handlers of `fork`, and sends it a `SIGCHLD`. A filter that forbids new processes would end it.

**Cause.** Such a filter may kill whoever asks whether the clock is synchronised, so a child tried that first.

**Fix.** Only a program that has called `allow_a_child` has one. The command does, and the C library does not.

**Test.** `under_a_filter_only_a_program_that_allows_a_child_has_one`, which was seen to fail without the fix.

**Cost.** A library's player in such a sandbox counts as not synchronised, as every player on Windows does.
