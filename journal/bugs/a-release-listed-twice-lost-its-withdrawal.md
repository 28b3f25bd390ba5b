# A release that came first and under `--also` too lost the withdrawal in its folder

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The withdrawal lay beside the manifest in the `--also` folder. The origin read it, and served the release.

**Cause.** The second mention of a release was dropped, with its statements and its place.

**Fix.** Its statements, and the notes of a withdrawal in that folder, are added to the first. A running server looks there too.

**Test.** `a_withdrawal_counts_in_a_folder_whose_release_is_also_the_first` in `crates/cli/tests/commands/several_releases.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** The first script passes, and a running origin took a withdrawal from the second folder. One that lies there under the name that
it was written with is not found at a start (2 of 2).
