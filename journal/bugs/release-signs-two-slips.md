# `release` signs a product with a stray space, and an address that nobody can call

Found as new. Severity S3. Mended.

**Found by.** A lead of an independent test of the studio's commands.

**How it showed.** `PATCHSWARM_PRODUCT='game '` gave a release that every install refused. `--origin 0.0.0.0:7400` was signed too. Both exited with 0.

**Cause.** Neither was checked.

**Fix.** Both exit with 2. A game that has such a name already may keep it.

**Test.** `a_product_with_a_stray_space_is_not_released` and `an_origin_that_nobody_can_call_is_not_signed`.

**Cost.** None.
