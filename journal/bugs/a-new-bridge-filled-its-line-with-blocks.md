# The only way out for stranded players filled its line with blocks

Found as new. Severity S2. Mended.

**Found by.** A developer, in the trace of stress launch 7301108.

**How it showed.** An expulsion was late under three salts of 16, and under seven after other changes.

**Cause.** A newcomer was the only way to an origin. It spent two of its first dials on seeders that it was dialling from the list already, and tried the true way last. At its first stamp it asked for blocks, and seals and proofs then queued behind those for a quarter of a second.

**Fix.** A listed seeder is not dialled twice at once. A player with no origin of its own, and a stranded neighbour, asks for no blocks for an interval after its first stamp. One salt of 16 is still late, as when [a path is found late](a-path-was-found-late.md).

**Test.** `a_listed_seeder_that_the_launcher_names_too_is_dialled_once` and `the_way_out_for_a_stranded_neighbour_asks_for_no_blocks_in_its_first_interval` in `crates/protocol/tests/rules` fail without it.

**Cost.** Such a download starts one key interval later, which any neighbour can cause once.
