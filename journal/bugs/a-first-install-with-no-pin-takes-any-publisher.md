# A first install with no pin takes any publisher

Found as B80. Severity S1. Mended.

**Found by.** An independent review of the manual's caveats.

**Promises.** 1e.

**How it showed.** The README's commands pinned no key. Without `--publisher`, whoever supplies the manifest decides what a new player installs.

**Cause.** A manifest carries its own key. A first install that is given only a manifest has nothing to compare that key with.

**First fix.** The README's `update` pins the key.

**Why it stayed.** No check can refuse a stranger's manifest, since it is made exactly as the studio's is. The only remedy is to require the pin. That is done for `http://` URLs, but for a file or an HTTPS URL it would break `update MANIFEST --install DIR`, which is part of the fixed interface. A key that is kept from other installs on the machine would not help: a player's first game has none, and a second studio's game looks just like the stranger's.

**Fix.** Every URL needs a pin, or `--trust-source`. An install's remembered pin counts. A local file is its own pin: whoever put it there has chosen the game, and no check can do more.

**Test.** `every_url_needs_a_pin_or_a_trusted_source_and_an_installs_pin_counts`.

**Cost.** A script that gives an HTTPS URL and no pin must add one.
