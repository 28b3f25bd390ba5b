# An upgraded seeder served a release that it knew to be withdrawn

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A seeder of version 1 that was given `public/release.payloads` had kept a withdrawal. After the upgrade the same command served the
release, and a player installed it.

**Cause.** The default state folder had moved out of the public folder, and nothing was read from the old one.

**Fix.** A seeder also takes the statements from where its state folder used to be.

**Test.** `a_withdrawal_that_a_seeder_of_version_one_kept_still_stands` in `crates/cli/tests/commands/several_releases.rs`, which fails without the
fix.

**Cost.** None. Its identity is not taken over, since that lay in a public folder.

**Independent check.** An independent tester reran the case with the real program of version 1, and the player exited with 11. With the withdrawn
release under `--also`, the upgraded seeder still served it (4 of 4), and once that was mended it did not (2 of 2).
