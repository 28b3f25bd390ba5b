# An edit that kept the file's time was overwritten unasked

Found as K3. Severity S1. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** A modding tool put the time back. `get` took its work for rot, and the edit was then nowhere on the disk.

**Cause.** Lengths and times cannot tell the two apart, and rot must be repaired with no manual step.

**Fix.** Before an unasked repair writes to a generation, its old bytes are copied to `OUTPUT.set-aside`, synced and reported. Each later write checks that its
slots still hold what was copied or what we wrote. A file up to 32 MiB is copied whole, so that it can be used as it is.
Origins and seeders do the same.

**Test.** `an_edit_that_kept_the_time_is_set_aside_before_it_is_repaired` in `crates/runtime/src/patch/tests/repairs.rs`, and `model.rs` beside it.

**Cost.** Each rotten generation leaves a copy until the user deletes it, and with no room for that the repair ends with code 8. The edit still leaves its
place, and a write in the instant between our read and our write of one slot is not seen.

**Independent check.** That instant included the copy's sync, and [an edit was lost in it](an-edit-during-a-copy-was-lost.md). Whole copies [could take the
repair's room](a-whole-copy-took-a-repairs-room.md). Both are mended. Then 259 repairs, of `get` on a file and of a seeder on a file and a folder, each met one
failed call or a kill, and a real power cut. None lost the edit or ended wrongly, and each next run finished.
