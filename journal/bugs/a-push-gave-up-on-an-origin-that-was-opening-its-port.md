# A push gave up on an origin that was only opening its port anew

Found as new. Severity S3. Mended.

**Found by.** Repeated runs of the tests with threads held up at random. `an_origin_whose_ledger_has_forked_and_lacks_its_channel_is_heard_by_the_next_push` failed 5 times in 60.

**How it showed.** A push made its release live before the origin served it, and said `pending`, though the origin was up.

**Cause.** A command waits only for origins that answer, and one missed answer ended the wait. An origin that has had no release closes its port for a moment when it starts its first. So does one that restarts.

**Fix.** An origin is waited for until 20 s after its last answer to the command. Our first try allowed for silence only once the wait had begun, and the test still failed 2 times in 110.

**Test.** `a_promotion_waits_for_an_origin_that_restarts` in `crates/cli/tests/commands/channel_order.rs`.

**Cost.** If the last origin dies during a command, the release goes live up to 20 s later than before. With a shorter `--wait`, the command exits with 7.
