# A player never dialled a seeder's new address

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the address book, on real processes.

**How it showed.** A seeder came back on another port, and the player's firewall let in only replies. Whether `--peer` or an origin gave the new address, the player sent nothing there, and did not finish (4 runs of 4).
The same befell a seeder that a caller had named with a false address and a home before the player restarted (3 of 3).

**Cause.** An address of our own was never replaced and had no second entry, however often it failed. After a restart every remembered contact counts as our own, and it went into the book before the launcher's.

**Fix.** In `crates/protocol/src/mesh/book.rs`, once an address of our own has failed, an origin's word gets the second entry. If the launcher and the saved state give two addresses, both are kept. Both are dialled until one answers.
The tester's scripts then saved in 6 runs of 6, two for each case.

That left two cases: only a neighbour named the new address, or the launcher's stale address had taken the second entry. Now the launcher, the origins and gossip each have an entry of their own beside the main one. Gossip is dialled at its teller's expense.

**Test.** In `crates/protocol/tests/rules/address_book.rs`: `a_peer_that_has_moved_since_we_met_is_called_where_an_origin_says`, `the_launchers_address_for_a_peer_and_the_remembered_one_are_both_called` and
`gossip_from_before_a_restart_does_not_shut_out_an_origins_word`. Without the second fix, `a_peer_that_has_moved_since_we_met_is_called_where_a_neighbour_says` and `an_origins_word_counts_beside_a_stale_hint_and_a_stale_memory` fail.
`whoever_says_that_a_former_neighbour_is_stranded_pays_for_the_calls` now counts the dials to each address, since the one that the teller names is no longer ignored. Each gets one.

**Cost.** A peer takes a place in the book and a share of the dials for each of its addresses, up to four, until it is met. Gossip has one of those, so [other gossip can replace it once it has failed](a-path-known-only-by-hearsay.md).

**Independent check.** Each of the three cases was run once more, and the player saved. But a player that was restarted with a `--peer` address that was also out of date never dialled the third one, which an origin gave, and did not finish (3 of 3).
An independent tester reran three earlier cases (a launcher's hint, an origin's word, and a stale hint beside a stale memory), and the player saved in
each.
