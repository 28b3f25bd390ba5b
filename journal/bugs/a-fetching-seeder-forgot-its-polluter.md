# A polluter went free if the seeder that had its bad block was restarted

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the swarm's promises.

**How it showed.** A seeder that was fetching its copy with `--repair` got one bad block, and was restarted before the next key. The polluter was
never expelled, in 3 runs of 3.

**Cause.** [The fix for players](a-restart-freed-a-polluter.md) left sources out: they kept no labels and no shelf.

**Fix.** A source keeps both while it lacks anything. So a restart no longer loses its unfinished generations either.

**Test.** `a_seeder_that_is_fetching_its_copy_is_a_witness_too` in `crates/protocol/tests/rules/restarted_witnesses.rs`, and
`a_seeder_labels_the_blocks_that_it_fetches` in `crates/cli/tests/commands/damage.rs`. Both fail without the fix. The tester's script now has the
polluter expelled after 0.3 intervals.

**Cost.** A source's state folder has a file `labels`, which grows by 304 bytes for each block that it fetches.

**Independent check.** An independent tester stopped or killed a fetching seeder and then replaced, zeroed or deleted its file, cut its labels or
changed its patch: it ended with the right file in 32 trials of 32. No polluter took part.
An independent tester reran the first case once, and the polluter was expelled after 0.95 intervals.
