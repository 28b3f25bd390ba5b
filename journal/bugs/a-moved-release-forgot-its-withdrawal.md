# A withdrawn release was served again once its folder had been moved

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a withdrawal, the release's public folder was moved and served under `--also`, with another state folder. In a second case the release
had run from a unit, with a copy of its manifest and payloads, and then ran from another unit, from its public folder. Both times players installed it.

**Cause.** The note of the withdrawal lay beside the public folder, and stayed behind. A server that is given only copies has no public folder.

**Fix.** The note is written in the public folder too. In the second case the two runs share no file, so the second is [an origin that nobody is left to
tell](nobody-is-left-to-tell-an-origin.md): the statement's file must be put beside its manifest, which now works while it runs.

**Test.** `a_withdrawn_release_stays_so_when_its_public_folder_is_moved` in `crates/cli/tests/commands/several_releases.rs`. It was run without the fix, and
failed.

**Cost.** A server writes one small, public file into a public folder, if it may.

**Independent check.** An independent tester reran the first case, and the player exited with 11. In the second, where the two runs share no file, the
release is still served, as this page says.
