# The swarm and a mirror together exceeded `--down-mbit`

Found as O15. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** With a limit of 2 Mbit/s, the two brought 2.86.

**Cause.** The swarm's bytes went uncounted whenever the debt was over 2 s, which a mirror's own large chunks caused.

**Fix.** Only the swarm's own share of the debt is capped. That alone left 2.35 Mbit/s, so a mirror that waits now also yields to what the swarm brings
meanwhile.

**Test.** `the_swarms_bytes_count_while_a_mirror_is_in_debt` in `crates/mirror/src/throttle.rs`.

**Cost.** None.
