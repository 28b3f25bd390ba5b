# A server would not start without a withdrawn release's payloads

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The operator deleted them and kept the release under `--also`, to tell latecomers. The whole server exited with 1.

**Cause.** A source opened and checked its file before it looked at the withdrawal.

**Fix.** A source that starts withdrawn never opens its file.

**Test.** `a_withdrawn_release_needs_no_payloads_to_tell_latecomers` in `crates/cli/tests/commands/several_releases.rs`.

**Cost.** None.

**Independent check.** The first tester's script passes. A second tester deleted the payloads of the first release, whose withdrawal only the state
folders had: an origin and a seeder started, its player exited with 11, and the other release was installed.
