# A withdrawn rollout slows the players who had it

Found as new. Severity S3. Open.

**Family.** Slow downloads.

**Found by.** An independent test of the core, on real processes.

**Promises.** B4.

**How it showed.** A player took a rollout's release, and `withdraw` ended the rollout. On its way back to the live release it was slowed to 10 Mbit/s. It took 22 s, against 5 s after `promote --percent 0`, in 2 of 2 runs. The two downloads together must pass 1.2 releases.

**Cause.** By reading, allowances begin anew with `billing_period` in `crates/trust/src/voucher.rs`. That goes by the time of the last promotion, which a withdrawal leaves as it was.

**Fix.** None yet. Left to try: begin a period whenever what a channel offers changes.

**Test.** The expected failure below first shows that a promotion sends the same player back at full speed.

**Cost.** None.

**Still open.** A player that goes back to the live release after a rollout is withdrawn may get only 10 Mbit/s from the servers.
The expected failure is `the_players_of_a_withdrawn_rollout_go_back_at_full_speed`, in `crates/protocol/tests/rules/game_swarm/allowances.rs`.
