# A confirmed withdrawal was lost with the next release's state folder

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin that had gone on to 1.1 confirmed the withdrawal of 1.0. Started on 1.0 again, it said yes, and a player installed it.

**Cause.** The withdrawal lay only in that run's state folder, which by default is another for each release.

**Fix.** Only an origin with a store gives a receipt for a release that it does not serve. Any other still keeps the withdrawal in its state folder, and tells of it.

**Test.** `an_origin_without_a_store_tells_of_another_releases_withdrawal_but_gives_no_receipt` in `crates/cli/tests/commands/server_memory.rs`. It was not run without the fix.

**Cost.** `withdraw` exits with 7 until such an origin serves that release, even if it has a lasting `--state`. Under another state folder it still does not know of the unconfirmed withdrawal.
