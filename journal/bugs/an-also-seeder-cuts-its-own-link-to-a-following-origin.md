# A seeder with `--also` cuts its own link to an origin that follows a channel

Found as new. Severity S3. Open.

**Family.** Servers.

**Found by.** The independent test of a game's swarm.

**Promises.** U11.

**How it showed.** An idle seeder with `--also`, beside an origin with `--follow`, opened 24 links in 30 s, in 4 of 4 runs. Each release had none half of the time.

**Cause.** By reading, the seeder has a node for each release, and both call the origin's one node under the same key. `crates/protocol/src/mesh/admission.rs` keeps only one link for a key.

**Fix.** None yet. Left to try: let the releases of `--also` share a node too.

**Test.** It has no expected failure yet. It has been shown only by counting the links of real processes over time.

**Cost.** None.

**Still open.** A seeder that serves two releases by `--also` keeps losing its link to an origin that serves them by `--follow`.
