# The programs aborted if the system refused them a thread

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** Under a limit on processes there was an abort, and no `error` event.

**Cause.** Three places started threads by a call that panics. So does tokio, if it is refused a thread for work that blocks while it has none.

**Fix.** Hashing does without the thread, and the other two give an error. Each runtime that does work that blocks now starts one such thread as it is built, where a refusal is an error, and keeps it.
If a later one is refused, the work waits for that. The runtimes for signals and for the dashboard do no such work, and a panic in the router's costs only the port mapping.

**Test.** `verify_does_without_the_threads_that_the_system_refuses` in `crates/cli/tests/commands/update_faults.rs`, which fails without the fix. `crates/cli/tests/commands/refused_threads.rs` refuses `update` and `seed`
each thread of the process in turn, until a run has had them all. Both tests were run without the last fix, and failed.

**Cost.** Threads for work that blocks no longer end after ten idle seconds, so a process keeps as many as it once needed together. An embedder's own panic hook sees the refusal as a contained panic.

**Independent check.** An independent tester found a fourth place, the thread that shows a peer's reports in `get`, `seed` and `origin`. It now gives an error too:
`get_does_not_abort_whichever_of_its_first_threads_is_refused`, beside the other test, fails without that. The tester also saw `update` abort twice, when tokio was refused the first thread
for work that blocks.
An independent tester refused each of the first seven threads in turn: `verify` always succeeded. But `get` still aborted when its reports' thread was
refused, and `update` in its last look for a withdrawal.
With the last fixes that tester's script shows no abort, but another tester made `update` abort 6 times of 6 on four cores, by refusing the last look's first thread for blocking work.
An independent tester refused threads in turn, and `get` never aborted. `update` did, 6 times of 6, and `seed`, 3 of 3, when tokio was refused its
first thread for work that blocks.
An independent tester ran `get`, `get --repair`, `update` and `seed` under each limit from 1 to 20 threads, with URLs and mirrors too: no abort and no
hang in 120 runs, where the older program aborted in 5 of 60. Twelve jobs of the C library left no thread behind.
