# A first install takes another game's channel

Found as new. Severity S1. Mended.

**Found by.** An independent test of the known bugs.

**Promises.** H2.

**How it showed.** One key signed two games, each with a `live.channel`. A web server gave one game's folder for the other's URL, and the wrong game was installed with exit 0.

**Cause.** A launcher had no way to say which game it meant.

**First fix.** `update`, `status` and `verify` take `--product`, and refuse any other with 3. A launcher that gives only a key and a URL cannot be protected: no URL is signed, so it gets the very bytes that the other game's launcher must accept.

**Its cost.** Such a studio's launchers need the option.

`promote` could refuse to begin a channel under a name that another game of the key has. That would bar a `live.channel` in each game's folder, which is the usual layout, and would miss games that are promoted on different machines.

**Fix.** `release` prints the game's id as the pin, which names the product too. A first install by a bare key is refused if the release has a product and the launcher names none.

**Test.** `a_first_install_that_names_no_product_takes_no_other_games_channel` and `a_first_install_that_names_its_product_takes_no_other_of_the_same_key`.

**Cost.** A launcher that pins a key must add `--product`, or pin the id.
