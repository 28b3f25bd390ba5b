# After a moment of jitter, playing mode filled the line

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to the transport.

**How it showed.** After 10 s of jitter, a player used all of a line with a buffer of 40 ms.

**Cause.** [The allowance for jitter](jitter-is-taken-for-a-full-line.md) was longer than the buffer, so a full buffer read as empty.

**Fix.** Every lost packet shrinks the allowance.

**Test.** `playing_mode_does_not_fill_a_short_buffer_after_a_moment_of_jitter`.

**Cost.** A line that has both jitter and steady loss gets little allowance.
