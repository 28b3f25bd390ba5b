# Attackers that really download can take a third of the seeders' uplink

Found as K19 (j). Severity S3. Open.

**How it showed.** By reasoning, in [What thousands of tickets can do](../many-tickets.md). On the rig, attackers that hold a third of a seeder's busy places get 150 of its 460 blocks.
It has not been run in a full launch, where the model's margin on two hours is 5%.

**Cause.** One ticket may call every seeder, and no seeder can see that. Ranks keep honest players in, but the attackers take the places that are left, and each place gets the same share.

**Fix.** None has been tried. A seeder could serve by rank, since the players that an origin sends to it rank far better there than most attackers. That needs measuring,
since it would also slow an honest player that found the seeder by gossip.

**Test.** `busy_attackers_who_call_every_seeder_get_little_of_its_uplink` in `crates/protocol/tests/rules/many_tickets.rs`.

**Cost.** None.

**Still open.** Attackers with thousands of tickets that download from every seeder can take about a third of the seeders' uplink, which could make a full launch miss its two hours.
The expected failure is `busy_attackers_who_call_every_seeder_get_little_of_its_uplink`.
