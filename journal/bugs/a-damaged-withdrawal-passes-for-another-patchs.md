# A damaged withdrawal beside the manifest passes for another patch's

Found as new. Severity S1. No fix is possible.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With nobody up, `withdraw` exits with 7 and says to start an origin with the file beside its manifest. With one bit of that file flipped,
the origin served the release, and logged nothing.

**Cause.** The file does not name its patch, so a signature that fails may as well be a leftover from the patch that lay there before.

**Fix.** None, but for a warning in the log. In this format the two files cannot be told apart: each is a well-formed change with 64 bytes that are
not this patch's signature. Both ways round that were built, and undone. With a checksum, an independent tester showed that launchers already in the
field take every such file on a mirror for none, and install withdrawn releases with no fault at all. A server that refuses any such file is stopped
by another patch's statement, which `only_the_publishers_key_withdraws` forbids. The patch's id belongs in this file at the next change of the
manifest's format, which those launchers cannot read anyway.

**Test.** `an_origin_does_not_serve_beside_a_withdrawal_with_a_flipped_bit` in `crates/cli/tests/commands/uploads.rs`, which is expected to fail.

**Cost.** None.

**Still open.** If no peer has confirmed a withdrawal, and its file beside the manifest is damaged, a server ignores it with a warning and serves the patch. Run `withdraw`
again once the server is up, until it exits with 0. `an_origin_does_not_serve_beside_a_withdrawal_with_a_flipped_bit` shows it.

**Independent check.** An independent tester cut a withdrawal's file short, with the origin down. A player that read the manifest by its path exited with 3, but one
that read it by its URL saved the patch with no warning (3 of 3), where it had exited with 3 before the checksum was undone.
