# A download with a relative path failed when its launcher changed directory

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, a C launcher called `chdir` two seconds into a download. The job ended with code 1, saying that its file
had been moved.

**Cause.** The job kept its paths as they were given.

**Fix.** The C library, and so Node, joins `manifest`, `path` and `state` to the current directory before the call returns.

**Test.** `relative_paths_are_fixed_when_the_job_starts` in `bindings/c/src/options.rs`.

**Cost.** Messages and events of such a job name whole paths.

**Independent check.** A Node launcher changed its directory just after it had started an update, with four kinds of relative path. Each game and state folder
came where it was first named.
