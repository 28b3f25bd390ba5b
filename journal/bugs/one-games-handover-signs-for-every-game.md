# One game's handover signs for every game

Found as new. Severity S1. Mended.

**Found by.** An independent test of keys.

**How it showed.** A key that had been given one game signed a channel under the other game's name. A first install that pinned the original key took its build, with exit 0.

**Cause.** A handover holds for one product, but a first install did not know its product.

**Fix.** The launcher names it with `--product`. A launcher that gives only a key and a URL cannot be protected: no URL is signed, so it gets the very bytes that the other game's launcher must accept.

**Test.** `nor_does_it_take_the_game_that_was_handed_to_another_key`.

**Cost.** Such a studio's launchers need the option.
