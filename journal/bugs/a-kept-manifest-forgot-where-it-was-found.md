# An update that went on from its kept manifest missed the withdrawal beside it

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** `latest.manifest` redirected to the release's folder. An update was killed just before its first change to the game. The release was
withdrawn, its origin stopped, and `latest.manifest` taken down. The next run installed the release, though the withdrawal lay beside its manifest.

**Cause.** The note that keeps the manifest did not say where the redirect had led.

**Fix.** It does, and the last look asks there. That URL is [masked](a-redirects-password-hid-a-withdrawal.md), since it may hold a password.

**Test.** `an_update_that_goes_on_from_a_kept_manifest_looks_where_that_was_found` in `crates/cli/tests/commands/withdrawals_beside.rs`. It was run without the
fix, and failed.

**Cost.** The note's format has changed. No released version wrote one, nor the note of [what was before](an-untouched-game-counted-as-begun.md). Without them
an update needs its URL, and finishes whatever the record says has begun, as that version did.

**Independent check.** An independent tester tried redirects with passwords and tokens. The withdrawal was found and no password was written down; but
a token in the query was, and after a redirect with a password of its own the withdrawn release was installed.
Both were [mended afterwards](a-redirects-password-hid-a-withdrawal.md).
