# `withdraw` cannot reach an origin that was replaced after it began

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A dead origin was moved after the first `withdraw`. Every later one exited with 7, and said to run it again. With `--peer` it printed `told` for the dead address too.

**Cause.** A withdrawn release cannot be amended, so it keeps the old address. No command printed the key that `--peer` needs.

**Fix.** Given a channel, it also calls each origin where the live release has moved it since. Otherwise the error gives that option, with each silent origin's key. Two addresses of one key share a line.

**Test.** `withdraw_says_how_to_tell_an_origin_that_has_moved_since` and `by_a_channel_it_follows_that_move_itself`, which both failed before.
