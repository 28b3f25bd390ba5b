# An upgraded seeder did not go on with a repair

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A seeder of version 1 was killed in a repair. The new program exited with 5, which the unit does not restart.

**Cause.** The old note, `writing`, was no longer understood.

**Fix.** A server goes on with such a repair, as the old program would have, and sets aside what it overwrites. A player's output gains nothing by
that note.

**Test.** `so_does_one_whose_repair_a_program_of_version_one_began` in `crates/cli/tests/commands/damage.rs`, which fails without the fix.

**Cost.** None.

**Independent check.** An independent tester killed a repair by an old program and put other data in the file's place, once. The new program repaired
it, and every sampled piece of that data was set aside.
An independent tester reran the case with the real program of version 1, and the new one finished the repair.
