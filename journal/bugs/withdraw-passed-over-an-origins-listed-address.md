# `withdraw` passed over the address that the release lists

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes, on the real programs. It was in no release.

**How it showed.** An origin was down at the first `withdraw`, and was then moved. The old machine came back. The second `withdraw` exited with 0 without telling it, and a player with the release's manifest installed the release.

**Cause.** [Following the move](withdraw-cannot-follow-a-replaced-origin.md) put both addresses of one key into one exchange, which ends at that key's first receipt.

**Fix.** Each address also has an exchange of its own. The new one must confirm. The old one is told, or named as one that may still say yes, like any address that an origin has left.

**Cost.** Such a `withdraw` takes 7 s longer while the old address is dead.

**Test.** `by_a_channel_it_follows_that_move_itself`, whose new checks were seen to fail without the fix.
