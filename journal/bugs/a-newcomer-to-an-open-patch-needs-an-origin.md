# A newcomer to an open patch got nothing from a seeder while no origin was in reach

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, with every origin down, a newcomer that knew a running seeder waited until an origin came back. Promise 5c
asks only for a path to honest peers. The simulator hid it, by giving such players tickets from the admission key.

**Cause.** On an open patch only an origin gave tickets, and every other peer turns away a caller that has none.

**Fix.** A newcomer that no origin answers signs a ticket for itself, which only an open patch accepts. Its blocks convict it as before, and anyone can verify the proof
with the manifest. It could choose that ticket's signature, so the ticket has the worst rank at every source. The first origin that it reaches gives it an ordinary one.

**Test.** `a_newcomer_to_an_open_patch_finishes_from_a_seeder_while_no_origin_is_in_reach` in `crates/cli/tests/commands/stalls.rs`, and the four tests of self-made tickets in
`crates/protocol/tests/rules/tickets.rs`. `launches_of_an_open_patch_need_no_tickets_from_elsewhere` in `lab/sim/tests/open_patches.rs` runs random launches without the simulator's tickets,
beside the unchanged draw. All the open launches among seeds 0 to 399 were run so once, and every player saved. In seed 383 one expulsion took 2.07 intervals, as 26 culprits' proofs
[crossed a line of 0.57 Mbit/s](evidence-waits-on-slow-lines.md). That scenario is as late with another seed before this change.

**Cost.** The protocol changes for open patches: tickets, and so proofs, may name the peer itself as issuer, which older programs refuse. No layout changes. A new identity there used to cost one call to
an origin and now costs nothing, so attackers can return, or have throwaway keys convicted, while no origin is in reach. A link keeps the worst rank until it ends.

**Independent check.** In two runs on real processes with no origin, five newcomers finished from a seeder, and a polluter with a self-made ticket was convicted by all six and by an origin that came later.
Such tickets also let a stranger make [70,000 proofs](proofs-filled-disks-on-an-open-patch.md) offline in ten seconds.
