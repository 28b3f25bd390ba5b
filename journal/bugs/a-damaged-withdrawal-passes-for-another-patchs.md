# A damaged withdrawal beside the manifest passes for another patch's

Found as new. Severity S1. Open.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With nobody up, `withdraw` exits with 7 and says to start an origin with the file beside its manifest. With one bit of that file flipped,
the origin served the release, and logged nothing.

**Cause.** The file does not name its patch, so a signature that fails may as well be a leftover from the patch that lay there before.

**Fix.** None. The log now has a warning. Two ways were weighed, and neither was built. A server could refuse any such file, but another patch's statement must stop
nobody, which `only_the_publishers_key_withdraws` tests. A checksum at the file's end would tell the two apart, but programs already in the field take a longer
file on a mirror for no statement, and so would miss every withdrawal there. It belongs in the next change of the manifest's format, which those programs cannot read anyway.

**Test.** `an_origin_does_not_serve_beside_a_withdrawal_with_a_flipped_bit` in `crates/cli/tests/commands/uploads.rs`, which is expected to fail.

**Cost.** None.

**Still open.** If no peer has confirmed a withdrawal, and its file beside the manifest is damaged, a server ignores it with a warning and serves the patch. Run `withdraw`
again once the server is up, until it exits with 0. `an_origin_does_not_serve_beside_a_withdrawal_with_a_flipped_bit` shows it.
