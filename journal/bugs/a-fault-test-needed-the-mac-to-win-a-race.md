# A fault test needed the MAC to win a race

Found as new. Severity S3. Mended.

**Found by.** The project's CI.

**How it showed.** `four_hops::on_real_processes` failed with "/blocks/failed_mac is zero", though every promise held and the injector was expelled in
0.68 key intervals. On crowded cores that was so in 11 of 24 runs of an optimised build. `padded_stamps` made the same demand, and missed it too now
and then.

**Cause.** The test was wrong. The injector gets one to three bad blocks out before it is expelled. If the first one's generation is whole before the
next key is due, the block is compared with the true data at once, and the MAC has nothing left to catch.

**Fix.** Both launches stay as they were, and must keep every promise and expel their injector. Their simulated twins still require a block that
failed the MAC. On real processes that is now asked of a variant of each, whose victims have no whole generation yet and get only bad blocks from the
injector. In the variant of `four-hops` only the fourth tier can reach the injector, where before the third could satisfy the test.

**Test.** `lab/cli/tests/faults/far_keys.rs`. On crowded cores the variants held in 36 of 36 and 48 of 48 runs. Earlier variants did not: on a slow line
a bad block waited for seconds behind the injector's good ones (4 of 30 and 1 of 6 runs), and victims who came too late had no key yet and audited it
(6 of 16).

**Cost.** Two more launches in `scripts/test`.

**Independent check.** An independent reader found the whole as strict as the old tests, and saw that the first variants had half the margin that they
claimed.
A second reader found the present variants as strict too.
