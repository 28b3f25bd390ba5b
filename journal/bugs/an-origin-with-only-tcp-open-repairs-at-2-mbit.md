# An origin with only TCP open repairs its copy at 2 Mbit/s

Found as new. Severity S3. Open.

**Family.** Servers.

**Found by.** The independent test of the transport.

**Promises.** None.

**How it showed.** An origin whose port was open only for TCP fetched a lost copy from a seeder. It had 9 of 60 MiB after 40 s, where UDP took 1 s, in 4 of 4 runs, and it reported no stall. For 40 GB that would be two days.
In one run with `--relay-mbit 0.032`, a player by TCP got only 2 to 6 of its 100 Mbit/s.

**Cause.** `crates/net/src/relay/server.rs` charges all that comes through a tunnel at the relay's limit, even acknowledgements, and blocks that the server itself has asked for.

**Fix.** None yet. Left to try: charge a tunnel only for what belongs to no open link. A link's credit already bounds the rest.

**Test.** It has no expected failure yet. It has been shown only by the speed of real processes.

**Cost.** None.

**Still open.** An origin whose port is open only for TCP fetches a lost copy from a seeder no faster than `--relay-mbit`, which is 2 by default.
