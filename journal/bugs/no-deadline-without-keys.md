# While no origin could be reached, a polluter beside a seeder stayed for up to 21 key intervals

Found as C2, K9, H2. Severity S2. Mended.

**Found by.** The independent reviews of the checker and the tests; and of what the documents admitted; and of the whole cluster under faults.

**How it showed.** With the origin down, three polluters stayed for 8 to 21 intervals, and the report said "Every promise held". A missing tag page had the same effect.

**Cause.** Only a failed MAC opened an accusation. Without a key, a victim had to fill the generation, fail its hash and fetch it again. The checker started no clock until then.

**Fix.** [Audits](../../docs/spec/checking.md#auditing). A witness blends a generation's overdue blocks at random, and sends holders one short hash. On a mismatch it narrows that down
to a column, and is sent the chunk of the patch that the column depends on. It checks that against the manifest, and builds the proofs itself. So a holder's word releases nothing and convicts
nobody, and no witness can be blamed for a good block. Every neighbour is asked, within a budget, since a lie that all is well cannot be detected, and those that lack the generation pass the audit on.
The checker's clock now starts at the injection whenever a sound seeder is linked, and `no_key_beside_seeder` is gone.

We did not use the existing `Inquiry`. It costs 1 KB for each block of 256 KiB where an audit costs 80 bytes for a generation, it goes only one hop without grounds, and a good excerpt is a forgery.

**Test.** `crates/protocol/tests/rules/audits.rs`, `polluters_beside_a_seeder_are_expelled_in_time_with_no_origin` in `lab/sim/tests/launches.rs`, and
`a_witness_that_is_linked_to_a_seeder_needs_no_key` in `lab/checker/tests/promises/excuses.rs`.

**Cost.** Protocol: two new messages, `Audit` and `Review`. None is sent while keys and pages come in time and nobody pollutes. Otherwise a source reads up to 512 MiB a second for them, and a player
128 MiB. Anybody with a ticket can make them do so.

**Independent check.** Reading found no way for an audit to pass a block or to frame a peer, with a rotten disk, a reused slot or a lying holder: the witness verifies each proof like a
stranger's. But audits could [get an honest holder banned](audits-got-a-holder-banned.md), and [liars could stall them](liars-slow-an-audit.md). The checker's new clock is stricter than the old one. It still starts
none for a witness whose only holder is a player, so only the tests of the rules time that.
The fuzz targets `player` and `origin` found nothing in two minutes, but reached no quote. With a step added for a whole audit, `player` reached convictions, and found nothing in one more.

With attackers made honest, `steady` and `far-few` sent no audit, and 201 of 250,000 messages in `wide-area` were audits or reviews. Behind an origin so slow that
pages are late, they were 0.3% of all bytes. Under [returning attackers](returning-attackers-crowd-out-blocks.md) they take more.
