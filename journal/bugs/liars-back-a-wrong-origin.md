# Liars that outvote two origins, one of them wrong, get right clocks refused

Found as K5, B52. Severity S3. Mended.

**Found by.** The independent review of what the documents admitted.

**Promises.** 5f.

**How it showed.** In seed 3003762 one origin was stepped to the time of a crowd of wrong clocks and liars, which bore it out and made the right
origin doubt itself. Right clocks stayed refused for 3.4 s.

**Cause.** A peer believes an origin that is sure over one that doubts itself.

**Fix.** That case is mended, and what is left needs another source of time. A peer believes the one that doubts if most of the seeders among its own neighbours agree. With no seeder to ask, it is
one origin's clock against another's, so the peer is served if it tells the time of either, unless it has seen two origins agree on another.

Since then, [a synchronised clock now outranks all others](../whose-word-on-the-time.md). Liars cannot make such an origin doubt itself, and a player that hears it believes no other.
That is tested by `a_synchronised_origin_decides_whatever_seeders_and_another_origin_say` in `crates/protocol/tests/rules/synchronised_clocks.rs`.

**Test.** `seeders_decide_between_an_origin_that_doubts_itself_and_one_that_is_sure`, `a_right_clock_with_no_seeder_is_served_though_liars_outvote_both_origins` and the
one after it, in `crates/protocol/tests/rules/whose_clock.rs`.

**Cost.** Lying seeders can help a wrong clock to pass. So can a wrong origin, for a newcomer with no seeder that is wrong by as much.

**What cannot be decided.** Origin A and the peer tell one time. Origin B, most neighbours of both origins, and the peer's seeders tell another, 10 s later.

1. A and the peer are right. B is wrong, and the others lie or are wrong with it. 5f asks that the peer be served.
2. The same launch, 10 s later: A and the peer are behind, and everybody else is right and honest. 5e asks that the peer be refused.

The liars of the first send just what the honest peers of the second do, so any protocol does the same in both. Every witness but one speaks against the peer, and
that one doubts itself, so we refuse. The same holds if the peer has seen A and B agree on the later time: A has then left it, or both were wrong and A has been put right.
A peer with no link to A does not learn which end of A's span is A's own time. It goes by the majority too.

**Independent check.** Two lying seeders among 40 peers, beside a wrong origin and a right one, stranded nobody in ten simulated launches.
A second developer undid the rule for a player with no seeder, and its test then failed.

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. `the_origin_that_tells_the_time_decides_whatever_seeders_players_and_an_abstainer_say` in `crates/protocol/tests/rules/whose_clock.rs` shows it.
