# An origin's slow save was called a failed one

Found as new. Severity S3. Mended.

**Found by.** Repeated runs of the tests on a crowded machine, with threads held up at random.

**How it showed.** `withdraw` exited with 7, and said that the origin "could not save the change". Nothing was wrong with its disk.

**Cause.** An origin answers within 3 s, and had one word for a save that had failed and for one that was still running. A save takes four syncs or more.

**Fix.** It tells the two apart, and a command asks an origin that is still saving again, for up to 20 s.

**Test.** `an_origins_slow_disk_is_waited_for` in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** A command whose origin's disk hangs fails after 21 s instead of 3. Every origin goes by the change from the first moment, as before.
