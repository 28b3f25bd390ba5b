# An upgraded seeder served a withdrawn release that it had under `--also`

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** As in [the first case](an-upgrade-forgot-a-seeders-withdrawal.md), but the withdrawn release was not the first.

**Cause.** The old state was sought beside each release's own payloads. Version 1 kept it inside the first release's state folder.

**Fix.** Each release takes its statements from the old state folder of every release that is served, both as its first and as another.

**Test.** `a_withdrawal_that_a_seeder_of_version_one_kept_for_another_release_still_stands` in `crates/cli/tests/commands/several_releases.rs`. It was run
without the fix, and failed.

**Cost.** None.

**Independent check.** An independent tester reran the first case with the old program, and the update exited with 11.
