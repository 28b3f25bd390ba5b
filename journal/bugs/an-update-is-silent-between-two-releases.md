# An update is silent between two releases

Found as new. Severity S3. Partly mended.

**Family.** Nuisances.

**Found by.** [The independent check of a studio](../checking-a-studio.md).

**Promises.** E2.

**How it showed.** In most histories of a live game, some updates gave no `progress` for 3 to 10 s. They were asking a slow service for a ticket, or had heard `superseded` and not yet started the next release.

**Cause.** A starting peer held the heartbeat back while it waited for its ticket. The heartbeat also ends at `saved`, so a lingering update has none. The other gaps have not been traced.

**Fix.** The heartbeat goes on until the peer has started.

**Test.** `an_update_repeats_its_phase_while_the_service_is_slow` in `crates/cli/tests/commands/one_call/closed_swarm.rs`. What is still open has no expected failure, and only `history --studio` or `--channel` shows it.

**Cost.** None.

**Still open.** The command may print no `progress` for several seconds while it changes releases. A launcher should not take that for a hang.
