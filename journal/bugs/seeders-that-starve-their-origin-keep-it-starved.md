# Seeders that starve their origin of processor time keep it starved

Found as new. Severity S2. Open.

**Family.** Servers.

**Found by.** The independent test of the system at its limits.

**Promises.** None.

**How it showed.** About 200 seeders started at once on six cores, with a key every second. If the origin shared those cores, 3% of the seeders had fresh keys, and 780 links were opened a second, in 4 of 4 runs. It did not recover in 145 s, even across a restart of the origin.
If the origin had a further core, all had settled in 10 s.

**Cause.** The start fills the cores, and the origin gets a fifth of the time that it needs. Each seeder then finds no live origin, and [dials everyone](one-outage-links-every-seeder-to-every-other.md). It also dials again each neighbour that has been silent for 1.25T. That mesh alone keeps the cores full.

**Fix.** None yet. Three rough trials each cut the links opened a second, from 1,500: no dials while starved to 180, twelve chosen links to 600, and stopping a whole seeder's dials at 24 to under 10.
None ended the collapse alone. All three together brought keys back within 40 s, in one run, with the cores still full.

**Test.** It has no expected failure yet. It has been shown only with hundreds of real processes on cores that nothing else uses.

**Cost.** None.

**Still open.** If hundreds of seeders start at once on the few cores that the origin also uses, their calls to each other keep those cores full, and keys stop until the origin gets a core of its own.
