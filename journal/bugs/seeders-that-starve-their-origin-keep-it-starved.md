# Seeders that starve their origin of processor time keep it starved

Found as new. Severity S2. Partly mended.

**Family.** Servers.

**Found by.** The independent test of the system at its limits.

**Promises.** None.

**How it showed.** About 200 seeders started at once on six cores, with a key every second. If the origin shared those cores, 3% of the seeders had fresh keys, and 780 links were opened a second, in 4 of 4 runs. It did not recover in 145 s, even across a restart of the origin.
If the origin had a further core, all had settled in 10 s.

**Cause.** The start fills the cores, and the origin gets a fifth of the time that it needs. Each seeder then finds no live origin, and [dials everyone](one-outage-links-every-seeder-to-every-other.md). It also dials again each neighbour that has been silent for 1.25T. That mesh alone keeps the cores full.
A peer that was named as stranded never counted as a chosen one, so seeders also dialled every such name.

**Fix.** [One rule for spending on links](../spending-on-links.md) gives answered dials a budget, and a sated seeder stops asking for names. In [three independent runs](../overload-and-idle-by-turns.md), all 198 had fresh keys after 2 s in two. In the third, on a busy host, the fleet collapsed as before.

**Test.** Those in `crates/protocol/tests/rules/spending.rs` count one peer's handshakes while it, its neighbours or its origin are late. None runs hundreds of real processes.

**Cost.** A peer that lacks processor time keeps poor neighbours for longer.

**Still open.** If 200 seeders start at once on the six cores that the origin also uses, and those are slow, they can still keep it too busy to send keys. It has no expected failure, since it shows only with hundreds of real processes.
