# A terminated worker left its job running

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A Node worker was terminated just as it started an update. The job ran on, and kept the game locked.

**Cause.** The wrapper asked Node to free a job only after starting it, and a worker may end between any two statements.

**Fix.** [The addon](terminating-a-worker-aborts-the-node-launcher.md) puts a job in its worker's table within the call that starts it. Node frees that table with the worker.

**Test.** `a_worker_may_be_terminated_at_any_moment_and_leaves_no_job` in `crates/cli/tests/commands/embedding/node.rs`.

**Cost.** None.
