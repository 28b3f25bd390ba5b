# One caller made a player forget its seeder's address

Found as new. Severity S2. Mended.

**Found by.** An independent tester of stranded peers, on real processes.

**How it showed.** An origin named a seeder that was cut off for a while, and then went down. A caller with an ordinary ticket named the seeder's key with a false address, or invented a few hundred names, and left.
The player never dialled the seeder again, and had not finished 60 intervals after the cut had ended: 4 runs of 4 with the false address, and 5 of 6 with invented names while the origin was down.

**Cause.** After one failed dial anybody's gossip replaced an origin's word. And a full book gave up an origin's word that had failed a few dials before any fresh invention. An origin's word was also dropped if a neighbour had named that key first.

**Fix.** In `crates/protocol/src/mesh/book.rs`, an origin's word replaces gossip, and gossip never replaces an origin's word. The peer may really have moved, so if that word has failed, the gossip gets a second entry, and both are dialled.
A full book gives up only gossip while that has 64 places or more, and takes the entry from whoever has named the most (`book/eviction.rs`). So a flood of names pushes out the flooder's own.
The true address then still waited ten intervals for its turn, so in such a flood half of the dials for a route pass gossip over.
Throwaway callers, and names from before a restart, still passed for first-hand. Now any contact that has answered no dial and that no origin has named is passed over in the same way, and the saved state says which those are.
An address that is only gossip can still be replaced by other gossip once it has failed: [hearsay is not tried for ever](a-path-known-only-by-hearsay.md).

**Test.** In `crates/protocol/tests/rules/address_book.rs`: `a_neighbour_cannot_replace_the_address_that_an_origin_gave`, `an_origins_word_counts_though_a_neighbour_spoke_first` and
`invented_names_push_out_neither_an_origins_word_nor_another_neighbours`. Two more there see that the origin's word is dialled in time, and that a peer which has moved is still found.
`an_origins_word_does_not_wait_behind_names_from_before_a_restart` and `an_origins_word_does_not_wait_behind_throwaway_callers` fail without the last fix.

**Independent check.** On real processes, after a false address or up to 5,556 invented names the player saved within 2.4 s of the cut's end (5 runs of 5), though 300 throwaway callers, or names with a home and then a restart, delayed it by up to 15 intervals.
But it never dialled a seeder that a caller had named with a home before the player restarted (3 of 3), nor the new address of one that it had met, whether an origin or `--peer` gave it (4 of 4), and did not finish. [Those two have their own page](a-moved-seeder-was-never-dialled.md).
An independent tester reran a restart after a flood of 1,176 invented names, and the player saved 0.8 s after the cut had healed.

**Cost.** Dead addresses that an origin gave stay in the book for longer, and may hold three quarters of it. `resume.json` has one more field, and an older file is read as before.
