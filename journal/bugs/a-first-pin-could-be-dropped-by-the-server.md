# Whoever served the manifest could have a first pin dropped

Found as new. Severity S3. Mended.

**Found by.** An independent tester, while attacking the fix of [a pin in the wrong folder](the-wrong-folder-got-a-pin.md).

**How it showed.** A game had been installed with no pin, under the studio's old key. A run with its new key was served that key's manifest of another product, and the pin was dropped.
A run without `--publisher` then installed a stranger's release.

**Cause.** That cannot be told from a run that is aimed at the wrong folder, and for that one the pin was dropped.

**Fix.** The pin passes to the key that signed the installed game. That game's own releases still get in, and a stranger's do not.

**Test.** `another_game_under_a_first_pins_key_does_not_let_a_stranger_in` in `crates/update/src/install/tests/pins.rs`. It was run without the fix, and failed.

**Cost.** After a misdirected run the game is pinned to its own signer, so a release under a new key needs `--publisher` once. Until then the old key is trusted, as it was for the install.

**Independent check.** None yet.
An independent tester reran five stories of misdirected runs and changed keys, and a stranger's release was refused in each.
