# `status` offers a release that `update` refuses

Found as new. Severity S2. Mended.

**Found by.** An independent test of launchers.

**How it showed.** For a game from the beta channel, `status` of an earlier live channel named a download. `update` then exited with 3.

**Cause.** `status` checked only the serial and the product.

**Fix.** It runs the checks of the game and of the order that `update` runs, and takes `--allow-older` and `--replace`.

**Test.** `status_refuses_the_step_back_that_update_would`.

**Cost.** A launcher that asks about another channel passes `--allow-older` to `status` too.
