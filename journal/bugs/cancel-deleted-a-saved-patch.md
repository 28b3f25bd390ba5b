# `cancel` deleted a saved patch that was being repaired

Found as F19. Severity S3. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** After one rotten byte, `cancel` left nothing of the patch.

**Cause.** Whatever lay at `OUTPUT.partial` counted as an unfinished download.

**Fix.** Only a partial that is known never to have been the output is deleted.

**Test.** `cancelling_a_repair_deletes_nothing` in `crates/runtime/src/patch/tests/repairs.rs`.

**Cost.** A cancelled download stays if its state folder was lost.
