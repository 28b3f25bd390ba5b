# A Node worker that was terminated left its job running

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** After `worker.terminate()` the job ran on with nobody to steer it, and each new one for that folder got code 6.

**Cause.** A job was freed only when its `events()` loop ended, and a terminated worker runs no more code.

**Fix.** In a worker, Node is given `patchswarm_free` to call when that worker ends.

**Test.** `NODE_WORKER`, in `the_node_launcher_works_from_the_archive` in `crates/cli/tests/commands/embedding.rs`. That script was run without the fix, and
failed.

**Cost.** `terminate()` waits until the job has let go of its files. It was not run on Windows.

**Independent check.** An independent tester ended workers by `terminate()`, an exception, `process.exit()` and their natural end, with one job or
two, six times each. Nothing crashed, and the next job for that folder started.
