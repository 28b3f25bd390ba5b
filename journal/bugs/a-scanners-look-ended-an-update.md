# A scanner's brief look at a file ended an update on Windows

Found as new. Severity S3. Mended.

**Found by.** The independent test of Windows.

**How it showed.** If any program had a replaced file open at one instant, the update exited with 6.

**Cause.** The files were asked about once, just after the update had read them.

**Fix.** On Windows those that are open are asked about again, for 10 s.

**Test.** `a_file_that_is_open_for_a_moment_is_asked_about_again`.

**Cost.** On Windows, an update beside the running game exits with 6 ten seconds later.
