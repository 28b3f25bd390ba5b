# A peer that had kept an amendment never tried the manifest's own address again

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** An origin was moved by `amend`, and later moved back. A peer had heard of the first move, and was away for the second. Its `get` or `seed` never found the origin, and its `update` installed a release that
had been withdrawn, though the origin was up at the address in its own manifest (3 of 3 each). Likewise, `withdraw` did not reach an origin that had not been moved yet, or whose new address was mistyped.

**Cause.** An amendment replaces the lists of origins and mirrors, and nothing else was ever called.

**Fix.** Once an origin's present address has failed, the published one is dialled too: by a running peer every 10 s at most, and by a last look, `amend` and `withdraw` once all their other calls are over.
[An answer from there settles nothing](an-old-machine-answered-for-a-moved-origin.md). A last look that no origin answers also asks the published mirrors. A damaged file at one that has been dropped is ignored, since it may be a stranger's now.

**Test.** Those in `crates/cli/tests/commands/moved_back.rs`. The first four were run without the fix, and failed.

**Cost.** While an origin that has been moved is down, a last look takes about 15 s and not 7, and whoever has its old address is sent handshakes that it cannot answer.

**Independent check.** The first scripts pass, and so did a published name, a stranger's origin at the old address and two origins that swap
addresses. But an old machine that runs again answers for the new one once a single dial has failed: `withdraw` exits with 0 and names the new address
as told, which serves on (5 of 5), and an update installs a withdrawn release (6 of 6); the programs before the fix did neither.
[That has since been mended](an-old-machine-answered-for-a-moved-origin.md).
After the last change an independent tester saw a player find an origin that had been moved back, and another patch's origin at the old address do no
harm.
