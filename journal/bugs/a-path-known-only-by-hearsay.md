# A path whose address is only hearsay is not tried for ever

Found as K14. Severity S2. No fix is possible.

**Family.** Late expulsions after an outage.

**Found by.** An independent review, in the stress launches.

**Promises.** 4a.

**How it showed.** In stress seed 7300024 two players behind NATs were told of a peer that did not answer, and dialled it once. A partition lasted from 8 s to 28.5 s. When it ended, that peer was the only
holder of some proofs in their reach, and they did not dial it again.
Seed 77002397 seems to be of the same kind. A player with no link left was never told the address of its one way out, which others knew, and expelled after 2.8 key intervals.
Seed 5101650 is the one launch that stays late at a key interval of 5 s and on real lines, under two salts of four: `so_does_one_whose_only_way_out_is_hearsay` in `lab/sim/tests/real_lines.rs`.

**Cause.** Promise 4 conflicts with the promise that nobody can aim the swarm at a third party ([N2](../../tools/independent-check/promises.toml)). Take two histories. In one, an honest neighbour names a peer and goes, and a cut
hides that peer for some time. In the other, a liar names a victim's address and goes. Until a dial is answered, the player and all in its reach see the same in both. The cut may end at any moment,
so to keep promise 4 in the first it must dial every two intervals, for as long as it runs. It then does so in the second, where forty bytes have bought 9,000 in every two intervals from every player, without end.
Any limit on that is a length of cut after which the path is missed. The same goes for the number of peers that are told, since any of them may be the only one that can cross.

**Fix.** None. We protect the third party, who has no defence, and a late expulsion lets no bad block through. Unanswered dials on a neighbour's word may cost three times what it has sent.
Addresses that a peer has seen for itself, or has from an origin or its launcher, [are tried without that limit](a-path-was-found-late.md).

**Test.** The expected failures `an_address_that_is_only_hearsay_is_tried_however_long_a_cut_lasts` and `every_newcomer_that_might_reach_a_stranded_peer_is_told_of_it` in `crates/protocol/tests/rules/stranded_peers.rs`.

**Cost.** None.

**Still open.** Expulsion is late if the only way across a split network is an address that the player has only heard of from other players, and it has used up the few dials that such an address is allowed.
The expected failure is `an_address_that_is_only_hearsay_is_tried_however_long_a_cut_lasts`.
