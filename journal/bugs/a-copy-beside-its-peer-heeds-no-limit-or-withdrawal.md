# A copy beside its peer doubled the limit, and outlasted a withdrawal

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes.

**How it showed.** A following origin received 15.7 Mbit/s under a limit of 8, and went on copying a release that it had reported as withdrawn.

**Cause.** [The copy had begun to run beside the peer](a-copy-that-cannot-end-keeps-a-follower-off-the-swarm.md), and heard nothing from it.

**Fix.** It takes the peer's reports. It gets what the swarm leaves of the limit, and stops at a withdrawal.

**Test.** `a_withdrawal_ends_the_copy_that_runs_beside_a_peer`, which was seen to fail without the fix. `a_following_servers_copy_and_its_swarm_share_one_limit` covers the limit.

**Cost.** None.
