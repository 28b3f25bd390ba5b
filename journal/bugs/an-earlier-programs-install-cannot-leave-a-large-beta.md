# An earlier program's install cannot leave a large beta

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** An earlier patchswarm had installed a large beta. After the upgrade, the live game's hotfix was refused as another game.

**Cause.** Such an install has no note of its line, and earlier releases sign none.

**Fix.** An install again looks at whether the game has grown from the release or from one of its old builds, on [narrower terms](../../crates/update/src/format/kinship.rs). With no product, a build that has a program or a library of its own never counts.

**Test.** `an_install_with_no_note_of_its_line_leaves_a_large_beta` and `a_large_update_is_rolled_back_between_releases_that_sign_no_line`.

**Cost.** Where no line tells, an older build of the same key and product that consists of the game's own paths, such as a demo, counts as an old version.
