# An install forgot its pin, and another publisher's game could wipe it

Found as F20, O16. Severity S3. Mended.

**Found by.** The independent reviews of saving, repair and updates; and of the operator's commands.

**How it showed.** After one flipped bit in the record, or a pinned run that was stopped in its download, any signer was accepted. And another publisher's other
product deleted the installed game, with exit 0.

**Cause.** The pin lived only in the record, which is first written at the commit and counts as absent if damaged. Products were compared only for the same
publisher.

**Fix.** The pin is written as soon as a pinned run has accepted a manifest, before anything is fetched or changed, to two notes of its own. A run that is refused
leaves none, or a mistyped key would shut the true publisher out. If they and the record are all damaged, `update` asks for `--publisher`. Products
are always compared.

**Test.** All of `crates/update/src/install/tests/pins.rs`.

**Cost.** Two more files in a pinned install's `.patchswarm`. A publisher who changes its key must keep its `--product`.

**Independent check.** Notes that were emptied, exchanged, partly deleted or replaced by folders let no other signer in. Two publishers who both leave out `--product` count as one
publisher with a new key, so there `--publisher` with the second key, or no pin at all, still replaces the game.
