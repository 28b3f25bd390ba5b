# Rot at a lingering player stranded everyone behind it for good

Found as K11. Severity S2. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** In seed 762 with `--rotting-carriers`, a player had not finished after 1,200 s. The generator had been changed to skip such
launches.

**Cause.** A player never writes to a patch that it has saved, so it gave up what rotted there. It stayed up as a path that could not carry that
generation.

**Fix.** If a neighbour lacks the generation, the player fetches it again into memory, and serves it from there. It keeps 32 MiB of those, and they
take turns. The saved patch is still never written.

**Test.** All three in `crates/protocol/tests/rules/lingering.rs`, and `launches_with_a_rotting_carrier_keep_every_promise` in
`lab/sim/tests/launches.rs`, which now has seed 762.

**Cost.** A lingering player whose output has rotted or been edited uses up to 32 MiB more memory, and downloads again for its neighbours' sake.

**Independent check.** By reading only: after the save, a block gets a slot only in a generation that is already in memory, a generation leaves memory only when it has no
slots in use, and imports are refused. No way to a write of the saved patch was found.
