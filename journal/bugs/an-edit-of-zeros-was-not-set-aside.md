# An edit that blanked a file and kept its time left no trace

Found as new. Severity S3. Mended.

**Found by.** A developer, while checking that [such edits](an-edit-that-keeps-its-time-is-moved-aside.md) lose nothing.

**How it showed.** A file of a saved folder was filled with zeros, and its time put back. It was repaired, and no copy showed what it had been.

**Cause.** Zeros were never copied, since an unfinished download is mostly those.

**Fix.** In a patch that has been whole they are kept too, as a file with a hole. At first a server that restarted in a repair did not keep them.
It does since [repairs are spooled](../repairs-in-a-spool.md).

**Test.** `an_edit_that_blanks_a_file_and_keeps_its_time_is_set_aside_too` in `crates/runtime/src/patch/tests/repairs.rs`, and
`zeros_are_set_aside_though_the_server_restarts_in_its_repair` beside it in `spooling.rs`.

**Cost.** On a file system with no holes, such a copy takes its full length.

**Independent check.** An independent tester blanked a file under `get` and under `seed`, and both kept its zeros and repaired it. `--repair` of a deleted or emptied file
set nothing aside.
