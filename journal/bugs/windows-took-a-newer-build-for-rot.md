# On Windows, `get` took a newer build with the same round time for rot

Found as W7. Severity S1. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** Under Wine, a build that was unpacked over the output was overwritten unasked.

**Cause.** The change time, which tells such files apart, was always zero there.

**Fix.** It is read through a handle. FAT has none, and there the old bytes are set aside.

**Test.** `a_newer_build_with_the_same_round_time_is_not_taken_for_rot` in `crates/cli/tests/commands/windows.rs`, under Wine.

**Cost.** One more opening of each file whenever a folder is looked over.
