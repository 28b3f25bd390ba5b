# What a player sends to a mirror does not count against `--up-mbit`

Found as new. Severity S3. Open.

**How it showed.** In an independent check, a player with a limit of 0.5 Mbit/s sent 0.60 to 0.74 while it used a mirror.

**Cause.** The pacer sees only the swarm's packets. A mirror's requests, and the acknowledgements that the system sends for its TCP, pass it by.

**Fix.** None yet. They would have to be estimated and charged to the pacer, and the mirror slowed when the uplink has no room for them.

**Test.** The expected failure below, in `crates/cli/tests/commands/mirrors.rs`, shows the requests.

**Cost.** None.

**Still open.** While a player downloads from a mirror, its requests and acknowledgements come on top of `--up-mbit`. The expected failure is
`requests_to_a_mirror_keep_to_the_limit_on_what_is_sent`.
