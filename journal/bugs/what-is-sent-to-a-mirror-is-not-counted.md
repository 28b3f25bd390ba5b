# What a player sent to a mirror did not count against `--up-mbit`

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, a player with a limit of 0.5 Mbit/s sent 0.60 to 0.74 while it used a mirror.

**Cause.** The pacer saw only the swarm's packets. A mirror's requests, and the acknowledgements that the system sends for its TCP, passed it by.

**Fix.** Requests, connections and acknowledgements are estimated on the high side. A fetch waits until they fit in half of the limit, and the pacer is charged for them.

**Test.** `requests_to_a_mirror_keep_to_the_limit_on_what_is_sent` in `crates/cli/tests/commands/mirrors.rs`,
`acknowledgements_wait_for_half_of_the_limit_and_are_passed_on_to_the_swarm` in `crates/mirror/src/uplink.rs`, and
`what_is_sent_elsewhere_is_taken_from_bulk_and_never_blocks_control` in `crates/net/src/budget.rs`. The first had 1,000 files, which now take minutes. It has 110,
and asks that any hundred take 4 s, where it asked for 2. Between two namespaces, with a limit of 0.5 Mbit/s and a neighbour to serve, the interface counted 0.52 to 0.62
before, and at most 0.499 after, in spans of 5 s.

**Cost.** Under a limit, mirrors deliver at most 16 times `--up-mbit`. In that run the download fell from 54 Mbit/s to about 9. Without a limit nothing changes.

**Independent check.** Under `--up-mbit 0.2`, a packet counter saw at most 0.07 Mbit/s go to a plain HTTP mirror, for one large file and for 2,000 small ones,
with no swarm. The new test's bound is stricter than the old one's, but it watches 110 requests and not 1,000.
