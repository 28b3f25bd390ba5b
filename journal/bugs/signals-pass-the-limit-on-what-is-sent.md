# Signals were not counted against `--up-mbit`

Found as new. Severity S3. Mended.

**Found by.** An independent tester, in the check of every promise.

**How it showed.** In six histories of ten, players that were cut off from the origins sent up to 78% more than their limit. Without the signals they
kept to it. Two other causes need no partition: [unanswered dials](unanswered-dials-passed-the-limit.md) and [TCP](a-download-by-tcp-passed-the-limit.md).

**Cause.** With no origin in reach, each call is asked of up to twelve peers, and signals were neither metered nor paced. Nor were the answers to others' signals.

**Fix.** Under a limit every signal is counted, and the links make up for it. Counting alone would let signals stop blocks and evidence. So calls take turns in a quarter of the limit, and answers
have another quarter, beyond which those to the addresses that ask most are dropped first. Registering and probing never wait. The tester's history now keeps the limit, as did four others, three of them with a limit on four players in five.

**Test.** `signals_keep_to_the_limit_on_what_is_sent` and `answers_to_signals_keep_to_the_limit_on_what_is_sent` in `crates/net/src/nat/switchboard/tests.rs`. Both were run without the fix, and failed.

**Cost.** Under a low limit, a player that is cut off from the origins asks fewer peers before a call runs out of time: about a hundred requests a second at 0.5 Mbit/s.

**Independent check.** An independent tester reran the history with cut-off origins, and none of 100 processes passed its limit. A stranger's flood of
signals, at 24 to 240 times an origin's limit, delayed the first link of players without UDP from 1.4 s to between 2 and 25 s; all saved.
