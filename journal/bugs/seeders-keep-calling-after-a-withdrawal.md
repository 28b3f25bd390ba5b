# After a withdrawal, thousands of seeders would keep an origin busy with their calls

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools, as a lead.

**How it showed.** After a withdrawal, each seeder cost the origin about 2 ms of processor time a second. For the brief's 8,000 that is 15 of an origin's 16 cores, and 8,000 calls a second where [278 were measured](../sizing-a-launch.md#origins).
Such an origin may be slow to tell a player who comes later (W5), and an update that hears from nobody at its last look goes ahead. That is arithmetic: no run has had so many seeders, and none showed a player that was not told.

**Cause.** A source with a withdrawal calls every origin once a second, [in case that has lost its state](a-new-origin-was-not-told-of-a-withdrawal.md). It does so however many others do, and however often the origin has answered.

**At first.** No fix. With a longer pause, an origin that comes back empty beside a few seeders would serve the withdrawn patch for as much longer, which is worse. A pause that grows with the number of seeders would serve both cases,
but a seeder knows only a few of them, and we did not build that. The operator's guide says to stop most seeders after a withdrawal.

**Cost.** None.

**The last fix.** The pause doubles while the origin has the withdrawal, and the calls end after an hour. An origin that falls silent is called every second again at first. [The design](../only-a-yes.md) has the reasons. The test is `a_seeder_calls_an_origin_that_has_the_withdrawal_ever_less_often_and_then_no_more` in `crates/protocol/tests/rules/withdrawals.rs`.
