# Looks for statements passed `--down-mbit`

Found as new. Severity S3. Mended.

**Found by.** An independent test of the web client, by reading.

**How it showed.** With no origin in reach and limits of 0.032 Mbit/s, a real player received 1.19 times its limit with one mirror, and 1.63 times with eight.

**Cause.** The answers were not counted, nor were a channel's requests or a release's second one. Nothing paced any of them.

**Fix.** All are counted. A player's routine looks take turns within a quarter of either limit. Those for a question never wait. The same runs gave 0.94 and 0.93.

**Test.** `looks_for_statements_at_many_mirrors_keep_to_the_least_limit`, which was seen to fail without the fix.

**Cost.** At the least limit, a player with eight mirrors and no origin looks at each about every 20 s.
