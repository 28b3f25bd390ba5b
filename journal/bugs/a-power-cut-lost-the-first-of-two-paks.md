# A power cut lost one pak while the next was tried for a mapping

Found as new. Severity S2. Mended.

**Found by.** A developer, while running the model of updates on fresh seeds.

**How it showed.** In seed 910111, with two paks to be rewritten as on Windows, a power cut left the first with no name. The update then needed more room, and the network. It takes a disk that can tear a rename.

**Cause.** Each pak was moved to the stage as soon as it had been tried. Trying the next synced the folder that the first had left, before the stage was synced.

**Fix.** All are tried first, and then all are moved.

**Test.** `a_pak_outlasts_a_power_cut_while_the_next_is_tried_for_a_mapping` in `crates/update/src/install/tests/model/mod.rs`. That story was run without the fix, and failed.

**Cost.** None.

**Independent check.** None yet.
