# An update installed a withdrawn release beside a seeder that knew

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** An update had its whole download, and had ended with 6 since the game was running. The release was withdrawn, and the operator left
only a seeder running, as the guide allows. The next run installed the release.

**Cause.** The last look called only origins and mirrors, and with nothing to fetch no peer is started.

**Fix.** It also calls those named by `--peer`, and 16 peers that it remembers, seeders first. A withdrawal from anyone ends the asking. Otherwise
only an origin's answer does, since a neighbour's silence proves nothing.

**Test.** `an_update_that_needs_no_download_hears_of_it_from_a_seeder` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** Up to 16 more handshakes for each update. It waits no longer than before.

**Independent check.** The first tester's script passes, also when a second tester ran it on a later build (3 of 3).
