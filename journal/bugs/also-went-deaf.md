# A release under `--also` ran on a closed port

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** One release ended, for damaged payloads, while another was still being hashed. That one then started, passed its health check, and answered nobody.

**Cause.** The last peer to leave a shared port closed it, though another had yet to join.

**Fix.** The port is closed only once every release has joined and left.

**Test.** `the_port_stays_open_for_a_release_that_starts_after_another_has_ended` in `crates/cli/tests/commands/several_releases.rs`.

**Cost.** If a release never starts, the process exits without closing the links, and neighbours notice by their silence.

**Independent check.** The first tester's script passes, as run by a second tester.
