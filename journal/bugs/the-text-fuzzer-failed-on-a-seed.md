# The fuzz target for text failed on one of its own seeds

Found as A8. Severity S3. Mended.

**Found by.** The independent review of what bytes from the network can do.

**How it showed.** `fuzz/run` always failed, and `text` fuzzed nothing.

**Cause.** The target expected every member of a scenario among the plan's peers, but mirrors have a list of their own.

**Fix.** It counts both lists, and still requires the exact number.

**Test.** `fuzz/run 10 text`.

**Cost.** None.
