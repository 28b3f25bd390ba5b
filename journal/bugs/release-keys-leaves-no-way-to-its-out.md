# `withdraw` misses a release whose folder does not lie beside the key's

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** Each version had a folder of its own, with `--out` in it. With an earlier release's key, `withdraw` ended with 0 and missed the second site. A new origin that followed that site said yes.

**Cause.** `release` left the way to its `--out` beside `--publisher-key`, but not in `--keys`.

**Fix.** It leaves it in both, and leaves the way back. Commands follow these notes from folder to folder.

**Test.** `any_releases_key_leads_to_folders_that_are_not_side_by_side`, which failed before.
