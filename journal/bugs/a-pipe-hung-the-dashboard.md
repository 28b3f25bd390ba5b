# A pipe in a proof's place hung an origin's web pages

Found as new. Severity S3. Mended.

**Found by.** An independent tester.

**How it showed.** With a named pipe in place of a proof's file, a request for that proof was never answered, nor was any other after it.

**Cause.** The file was opened as any file is, which waits for a pipe's writer.

**Fix.** It is read like the peer's other files: only if it is a plain one, and only so far.

**Test.** `a_pipe_in_a_proofs_place_hangs_nothing` in `crates/cli/tests/commands/dashboard.rs`. It was run without the fix, and failed.

**Cost.** None.
