# After a withdrawal, thousands of seeders would keep an origin busy with their calls

Found as new. Severity S3. Open.

**Found by.** An independent tester of the operator's tools, as a lead.

**How it showed.** After a withdrawal, each seeder cost the origin about 2 ms of processor time a second. For the brief's 8,000 that is 15 of an origin's 16 cores, and 8,000 calls a second where [278 were measured](../../docs/capacity.md#origins).
Such an origin may be slow to tell a player who comes later (W5), and an update that hears from nobody at its last look goes ahead. That is arithmetic: no run has had so many seeders, and none showed a player that was not told.

**Cause.** A source with a withdrawal calls every origin once a second, [in case that has lost its state](a-new-origin-was-not-told-of-a-withdrawal.md). It does so however many others do, and however often the origin has answered.

**Fix.** None. With a longer pause, an origin that comes back empty beside a few seeders would serve the withdrawn patch for as much longer, which is worse. A pause that grows with the number of seeders would serve both cases,
but a seeder knows only a few of them, and we did not build that. The operator's guide says to stop most seeders after a withdrawal.

**Test.** The expected failure below counts one seeder's calls. It shows the cause, and not an origin under that load.

**Cost.** None.

**Still open.** After a withdrawal every running seeder calls each origin once a second, without end. By arithmetic 8,000 would take nearly all of an origin's processor, and it might then fail to tell latecomers, so stop all but a few hundred.
The expected failure is `a_seeder_calls_less_often_once_the_origin_has_the_withdrawal`.
