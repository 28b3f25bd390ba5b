# `release` overwrote the payloads of an earlier release

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Given an earlier `--out`, it named the keys and the manifest as being in its way. Once those were deleted it truncated the payloads, and so a server's hard link
to them.

**Cause.** That one file was not checked, and was written in place.

**Fix.** It is refused like the others. New payloads are written under another name and then renamed, so a run that fails leaves nothing in the way of the next.

**Test.** `the_payloads_of_an_earlier_release_are_not_overwritten` in `crates/cli/tests/commands/releasing_again.rs`. It was run without the fix, and failed.

**Cost.** A kill leaves `release.payloads.new`, which the next run deletes.

**Independent check.** The first script passes. Of two releases into one folder at once, the second was refused and the first installed correctly.
After kills at nine points it could be run again, once the files that it named were deleted.
