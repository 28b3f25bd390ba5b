# Signals are not counted against `--up-mbit`

Found as new. Severity S3. Open.

**Found by.** An independent tester, in the check of every promise.

**How it showed.** In six histories of ten, players that were cut off from the origins sent up to 78% more than their limit. Without the signals they
kept to it.

**Cause.** With no origin in reach, each call is asked of up to twelve peers, and signals are neither metered nor paced.

**Fix.** None yet. `send` in `crates/net/src/nat.rs` should meter them, and calls should wait for room.

**Test.** `signals_keep_to_the_limit_on_what_is_sent` in `crates/net/src/nat/switchboard/tests.rs`.

**Still open.** While many of its calls through NATs go unanswered, as when the origins are cut off, a player can pass `--up-mbit` by most of that
limit again. The expected failure is `signals_keep_to_the_limit_on_what_is_sent`.
