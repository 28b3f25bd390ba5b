# Attackers that really download can take much more than their share of the seeders' uplink

Found as K19 (j). Severity S3. Partly mended.

**Family.** Slow downloads.

**Found by.** The independent review of what the documents admitted.

**Promises.** 7a.

**How it showed.** By reasoning, in [What thousands of tickets can do](../many-tickets.md). On the rig, attackers that held a third of a seeder's busy places got 150 of its 460 blocks.
It has not been run in a full launch, where the model's margin on two hours is 5%.

**Cause.** One ticket may call every seeder, and no seeder can see that. Ranks keep honest players in, but the attackers take the places that are left, and each place got the same share.

**Fix.** A seeder whose takers mostly rank near the top gives less to those beyond twice their median, down to an eighth. Those attackers now get 41 of 460 blocks. If they use
their best tickets at each seeder, they get 93. Ranks cannot do much better: a ticket that ranks as well as an honest player's looks like one, and an origin may send a player to any of fourteen seeders
where most use four. Seeders would have to add up what each key has had from them all, with receipts so that none could lie. [A list of seeders](../a-list-of-seeders.md) does without receipts:
with one, the `leech` attack takes 11% of the seeders' blocks in one region and about 22% in three. With none it takes 30%.

**Test.** `busy_attackers_who_call_every_seeder_get_little_of_its_uplink` in `crates/protocol/tests/rules/many_tickets.rs`.

**Cost.** In a launch with over a hundred seeders, an honest player gets less from a busy seeder that it found by gossip. One simulated launch of 150 seeders and 800 players scored 1.263, against 1.266 before.
Attackers that are most of a seeder's takers, all with very good ranks, can cut the others' shares to an eighth.

**Independent check.** At a real seeder with twenty takers, the six whose tickets ranked worst got 8 blocks each where the fourteen best got 16 to 19. With ordinary ranks in place of the best, all got 13 to 16.

**Still open.** Attackers with thousands of tickets that download from every seeder took 30% of the seeders' uplink in a simulation, which could make a full launch miss its two hours. A list of seeders cuts that to about one patch for each ticket in each region.
The expected failure is `busy_attackers_who_use_their_best_tickets_at_each_seeder_get_little_of_its_uplink`.
