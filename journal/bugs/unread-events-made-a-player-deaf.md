# A player whose events were not read ignored `stop` and never exited

Found as O5. Severity S2. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** With its pipe full, a player went on downloading after `stop` and `pause`, and was still there 25 s after SIGTERM.

**Cause.** An order took the lock on standard output before it was obeyed, and the thread that would have ended the process was the one blocked in a
write.

**Fix.** Standard output and standard error each have a thread and a bounded queue. Orders never wait for them. After a stop, a reader that takes
nothing for 2 s is left behind; a run that ends by itself still waits for its reader.

**Test.** `a_player_whose_events_are_not_read_stops_in_every_way`, `a_server_whose_log_is_not_read_stops` and
`a_reader_that_is_merely_slow_is_told_of_the_save` in `crates/cli/tests/commands/stopping.rs`.

**Cost.** Up to three more idle threads in a process. A log that is not read loses lines beyond 16,384.

**Independent check.** The script that first showed it passes. Nothing else was run.
