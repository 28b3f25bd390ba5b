# A link that had closed excused a withdrawal whose upload was cut short

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** The origin went down in a download. The patch was then withdrawn, and the upload to the mirror was cut short. The player fetched the rest from that mirror, saw the damaged file, and saved.

**Cause.** A player that has all that it needs may hang up before it saves. So for a minute after its last link, a player did not count as one that
[reaches no peer](a-withdrawal-that-was-cut-short-passed-for-none.md), whyever that link had closed.

**Fix.** That minute does not count if the player lacked a part when the link closed, and has had more from mirrors since.

**Test.** `a_neighbour_that_left_before_the_mirror_was_used_does_not_excuse_a_cut_upload` in `crates/cli/tests/commands/withdrawals_beside.rs`. It was run without the fix, and failed.

**Cost.** A player whose last neighbour leaves shortly before the end is stopped by such a file, like one that never had any.

**Independent check.** An independent tester reran the first case, and `get` exited with 3 and saved nothing.
An independent tester found that for an update the minute never runs out once its download has ended: resumed 70 s after its origin had gone, it
passed over a cut withdrawal and installed the release.
What broke there has since been mended.
