# On Windows, `update` skipped the flush of a staged file that a scanner was reading

Found as W1. Severity S1. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** Under Wine, after exit 0 and a power cut, the pak held zeros and the old one was gone.

**Cause.** A sharing violation on opening a file for its flush counted as success.

**Fix.** Whoever holds a file in `.patchswarm` is waited for, and after 10 s the run ends with exit 6.

**Test.** `the_flush_of_our_own_file_is_never_skipped_for_a_scanner` in `crates/cli/tests/commands/updates_on_windows.rs`.

**Cost.** None.

**Independent check.** Under Wine, a staged file that another program held gave exit 6 with the game still the old version, and the next run finished.
