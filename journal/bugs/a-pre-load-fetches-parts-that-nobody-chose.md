# A pre-load fetched parts that nobody chose

Found as new. Severity S3. Partly mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A sealed release dropped the chosen `fr` and added a large `jp`. The pre-load counted `jp` in, and ended with 8 under `--max-disk`.

**Cause.** Any new part may be the missing one under another name, and that guess was taken for a need.

**Fix.** If the guessed parts do not fit, the pre-load goes on without them.

**Test.** `a_preload_leaves_out_a_guessed_part_that_does_not_fit`.

**Cost.** On a short disk, a renamed part is fetched at the unlock.

**Still open.** If a sealed release drops a chosen part, `status` counts its new parts in, and a pre-load that has room fetches them. The expected failure is `a_preload_fetches_no_new_part_for_one_that_is_dropped`.
