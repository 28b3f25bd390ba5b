# An install forgot its pin, and another publisher's game could wipe it

Found as F20, O16. Severity S3. Mended.

**Found by.** The independent reviews of saving, repair and updates; and of the operator's commands.

**How it showed.** After one flipped bit in the record, or a pinned run that was stopped in its download, any signer was accepted. And another publisher's other
product deleted the installed game, with exit 0.

**Cause.** The pin lived only in the record, which is first written at the commit and counts as absent if damaged. Products were compared only for the same
publisher.

**Fix.** A first pin is written at the start of its run, before the manifest is fetched, to two notes of its own. An earlier fix wrote it only once a manifest was accepted,
so a run that could not fetch one, or refused a forged one, left the next run open to any signer. A release that is refused replaces no pin.
If they and the record are all damaged, `update` asks for `--publisher`. Products
are always compared.

**Test.** All of `crates/update/src/install/tests/pins.rs`, and `a_first_pin_is_remembered_though_its_run_gets_no_manifest_or_refuses_it` in
`crates/cli/tests/commands/updates.rs`, which fails without the second fix.

**Cost.** Two more files in a pinned install's `.patchswarm`. A publisher who changes its key must keep its `--product`. A first pinned `update` makes that folder
even if it then fails, and a mistyped first key stands until `--publisher` gives the right one. A launcher that only verifies calls `load_manifest_to_verify`.

**Independent check.** Notes that were emptied, exchanged, partly deleted or replaced by folders let no other signer in. Two publishers who both leave out `--product` count as one
publisher with a new key, so there `--publisher` with the second key, or no pin at all, still replaces the game.
An independent tester had a first pinned run fail, refuse a forged manifest, or be killed, stopped or cancelled: another signer was refused afterwards
each time, and `verify` wrote nothing. But another game's update that was aimed at an unpinned install, and refused, pinned it to the wrong key.
An independent tester ended a first pinned run with a dead URL, a missing file and another publisher's manifest. The next run, with no pin, refused
the other publisher each time.
What that tester found was mended afterwards.
