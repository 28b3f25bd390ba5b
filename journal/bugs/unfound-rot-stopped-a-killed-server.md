# A large server that was killed in a repair took its other rot for an edit

Found as new. Severity S2. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** A seeder of 280 MiB with rot in 14 places was killed while it repaired the first that it found. The next start exited with 5.

**Cause.** The mend of F10 allowed only the generations under repair to differ, and a file above 256 MiB is not searched for the rest.

**Fix.** For such a file the record also names the six seconds in which we may write, and is renewed as the writing goes on. If the file's change time lies in
them, or it has not changed since they began, any other damage is rot. It is set aside like all rot.

**Test.** Both tests in `crates/runtime/src/patch/tests/large.rs`.

**Cost.** A sync of the record every three seconds of writing. An edit in place within six seconds of the kill is set aside and repaired, and not refused. The
older rule alone applies on FAT under Windows, on a file server with another clock, and after a `chmod` or a write that took over three seconds.

**Independent check.** The fix was only read, and no fault was found.
