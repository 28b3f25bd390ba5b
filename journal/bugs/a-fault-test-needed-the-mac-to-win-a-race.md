# A fault test needed the MAC to win a race

Found as new. Severity S3. Mended.

**Found by.** The project's CI.

**How it showed.** `four_hops::on_real_processes` failed with "/blocks/failed_mac is zero", though every promise held and the injector was expelled in
0.68 key intervals. On crowded cores that was so in 11 of 24 runs of an optimised build, and in none of 9 of a debug build.

**Cause.** The test was wrong. The injector gets one to three bad blocks out before it is expelled. If the first one's generation is whole before the
next key is due, the block is compared with the true data at once, and the MAC has nothing left to catch. The records of the failed runs all show
that. `padded_stamps` made the same demand.

**Fix.** Both launches stay as they were, and must keep every promise and expel their injector. Their simulated twins still require a block that
failed the MAC. On real processes that is now asked of a variant of each, whose victims get bad blocks from the moment they arrive, and cannot have a whole generation until two keys
later. In the variant of `four-hops` only the fourth tier can reach the injector, where before the third could satisfy the test.

**Test.** `lab/cli/tests/faults/far_keys.rs`. Each variant held in 28 of 28 runs on crowded cores.

**Independent check.** An independent reader saw that the first variants had half the margin that they claimed, and that of `four-hops` then failed in 1 of 10 runs. Its attack began
3 s after the victims arrived, and the bad blocks waited up to 4 s more behind good ones on their slow lines. So the attack now begins as they arrive, and has no limit on its rate.

**Cost.** Two more launches in `scripts/test`.
