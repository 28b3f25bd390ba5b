# A first install with no pin takes any publisher

Found as B80. Severity S1. Partly mended.

**Found by.** An independent review of the manual's caveats.

**Promises.** 1e.

**How it showed.** The README's commands pinned no key. Without `--publisher`, whoever supplies the manifest decides what a new player installs.

**Cause.** A manifest carries its own key. A first install that is given only a manifest has nothing to compare that key with.

**Fix.** The README's `update` pins the key.

**Still open.** A first `update` without `--publisher` installs whatever its manifest's supplier has signed. Always give that option. The expected failure is `a_first_install_refuses_a_strangers_manifest_though_it_pins_no_key`.

**Why it stays.** No check can refuse a stranger's manifest, since it is made exactly as the studio's is. The only remedy is to require the pin. That is done for `http://` URLs, but for a file or an HTTPS URL it would break `update MANIFEST --install DIR`, which is part of the fixed interface. A key that is kept from other installs on the machine would not help: a player's first game has none, and a second studio's game looks just like the stranger's.
