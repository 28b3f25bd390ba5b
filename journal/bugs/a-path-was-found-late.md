# A path around a cut, which honest peers could have found, was found late or never

Found as K14. Severity S2. Partly mended.

**How it showed.** In 19 stress launches, news of a culprit did not cross a cut in time, though some peer could have called across it.

**Cause.** A peer named only its present neighbours. And one that had an origin and links enough called nobody else, even if it was the only way out for others.

**Fix.** If either end is isolated, a peer also names those that it has met or has been given by an origin or its launcher. In a small swarm, a peer with room calls
each contact that no origin has named, once. Such links do not count as its own choice. An isolated peer goes round all its contacts: in seed 261 it spent two dials in three on four dead ones, and left the
living one alone for `2T`.

**Test.** The tests in `crates/protocol/tests/rules/stranded_peers.rs`. Of the 19 launches 11 still broke a promise afterwards, one of them only on its clock.

**Cost.** More links in a small swarm, up to three quarters of a peer's places, and longer introductions while it is cut off.

**Independent check.** By reading, the new dials pay the same price for gossip as all others, and a culprit leaves the book when it is shut out. Any ticket can claim to be isolated,
and so learn the addresses of a peer's former neighbours as well as its present ones. The expected failure is simulated, so load cannot change its result.

**Run again.** With audits in place, 9 of the 19 launches still broke a promise, and none broke one that it had kept.

**Still open.** Expulsion is late if the address that would bridge a cut is known only at second hand, or if the right one comes late among many that do not answer. We pass
on no gossip, since a liar could then aim the whole swarm's dials at a third party. Expected failure: `every_path_that_honest_peers_could_find_is_found_in_time` in `lab/sim/tests/late_expulsions.rs`.
