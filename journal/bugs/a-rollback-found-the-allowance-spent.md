# A rollback found a player's allowance spent

Found as new. Severity S2. Mended.

**Found by.** [An independent tester](../trying-the-new-features-together.md), on real processes.

**How it showed.** A player installed a game of 200 MiB from an origin, took an update that changed half of it, and was rolled back. On a line of 400 Mbit/s the way back took 65.6 s, and 5.5 s before there were allowances.
No stall was reported, and the mirror stayed idle.

**Cause.** Accounts go by key and release. The install had spent 1.0 of the release's 1.2 patches, and the rollback fetched under the same release.

**Fix.** Givers and bookkeepers forget a release's accounts when their ledger turns a channel to it. The way back now takes 4.4 s.
Signing the count of such turns into each voucher would also stop a hostile seeder from filing old ones. That changes the wire, and was not built.

**Test.** `allowances_begin_anew_when_a_channel_goes_back_to_the_release_and_at_no_other_change` in `crates/protocol/tests/rules/allowances.rs`.

**Cost.** An attacker gets another allowance at each rollback to a release, and when that goes from one channel to a second.
