# On Windows, `get` said "saved" of an output that it had not flushed

Found as W8. Severity S1. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** Under Wine, a read-only copy gave exit code 0, and a power cut then spoiled it.

**Cause.** Windows flushes only what is open for writing, and a failure to open it so was ignored.

**Fix.** The read-only mark is lifted while the file is opened. If a program holds a file that we have never synced, the run ends with code 6.

**Test.** `an_output_that_cannot_be_flushed_is_not_called_saved` in `crates/cli/tests/commands/windows.rs`, under Wine.

**Cost.** A game that was copied into place must be closed for the first `get`.
