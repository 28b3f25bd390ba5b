# A seeder that was killed in a repair later overwrote whatever was put at its path

Found as F10, K2. Severity S1. Mended.

**Found by.** The independent reviews of saving, repair and updates; and of what the documents admitted.

**How it showed.** A newer build was moved to the path, and the next start replaced it with the old patch, unasked.

**Cause.** The record that we were writing vouched for any file at that path, for good.

**Fix.** The record names the files' numbers and the generations under repair. Any other difference is an edit, and is left alone. What the repair overwrites
within those generations is set aside first.

**Test.** `a_killed_seeder_goes_on_with_its_repair_but_not_over_a_newer_build` and `a_seeder_keeps_an_edit_that_lands_between_two_of_its_writes` in
`crates/runtime/src/patch/tests/repairs.rs`, and `model.rs` beside it.

**Cost.** A start after a kill under `--repair` needs `--repair` again. Each new generation under repair costs a sync of the record.

**Independent check.** The fix stopped a large server whose rot had not all been found; see [that page](unfound-rot-stopped-a-killed-server.md). The model has
small files only, which is why it missed that. It passed 200 fresh seeds of each kind.
