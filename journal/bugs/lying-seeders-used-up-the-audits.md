# Lying seeders used up a witness's audits

Found as new. Severity S2. Mended.

**Found by.** A developer, in a trace of pinned launch 236.

**How it showed.** Under two salts of 16, a polluter was expelled after 2.25 and 2.37 key intervals.

**Cause.** The witness had no keys, and blocks that waited in many generations. The two holders that it always asked were lying seeders. All others took turns within one small budget, so an honest seeder that had been asked just before the bad block came was last in line.

**Fix.** After `T/8`, every seeder that holds the generation is asked, outside that budget. In the first 9 s of that launch, none of 32 salts then took over 1.5 intervals. Two had, and one of them was late.

**Test.** `every_seeder_is_soon_asked_about_every_generation_however_many_wait` in `crates/protocol/tests/rules/audits_under_attack.rs`.

**Cost.** While no keys come, a player with four seeders sends them up to twice as many audits. What a seeder reads for audits has the same limit as before.
