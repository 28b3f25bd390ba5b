# A link that became an empty folder stayed a link, and the game was called ready

Found as F5. Severity S1. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** `update` and `verify` both exited with 0, and `logs` was still the old version's link.

**Cause.** The rule that lets a player link an empty folder elsewhere took the old version's own link for the player's.

**Fix.** A link that a known version lists is the game's.

**Test.** `the_old_versions_own_link_gives_way_to_an_empty_folder` in `crates/update/src/install/tests/outcomes.rs`, and the model test.

**Cost.** None.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault.
