# A stampede for tickets shut out the operator, and made players give up

Found as new. Severity S3. Mended.

**Found by.** [`bench/tickets/stampede.py`](../../bench/tickets/stampede.py).

**How it showed.** 10,000 players logged in within 10 s, at a server whose records took 128 a second. `ban` exited with 7, and a heartbeat took 5.2 s. 11,289 requests were told `records_down`, and 17,203 got no answer. With 6,000 players and records that took 43 a second, 1 and then 8 of 10 real `update`s gave up with 7.

**Cause.** Players and operators stood in one unbounded queue for the records, for up to 8 s each. The queue took all 4,096 connections, and work was begun just before its caller's time ran out. `update` could not tell a crowd from an outage.

**Fix.** Operators have turns of their own. Waiting players may take a quarter of the connections, for 4 s each, and the others are told `busy` at once. That and `rate_limited` use up none of a caller's patience, and its pauses grow to a quarter of what it has waited.

**Test.** The scene `a_crowd_at_the_records` in `tools/month/crowds.py`. `a_crowd_at_the_service_uses_up_no_patience_but_a_fault_does` in `crates/runtime/src/service/mod.rs`.

**Cost.** The last players of a stampede may pause for a third of their wait after the server has room again.
