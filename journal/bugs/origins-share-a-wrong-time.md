# Two origins with the same wrong clock got every right clock refused

Found as C1, K5, H1. Severity S2. Mended.

**Found by.** The independent reviews of the checker and the tests; and of what the documents admitted; and of the whole cluster under faults.

**How it showed.** Two origins were stepped or frozen together. Neither doubted its clock, every seeder and player refused its own, and
nobody finished. In seed 908709 a single wrong origin stranded a player, though no neighbour agreed with it.

**Cause.** One other origin, or most seeders, outweighed any number of players. And the vote took the median of all clocks, which is the
origin's own if as many are ahead of it as behind. The generator threw away every launch with two wrong origins.

**Fix.** [One rule](../../docs/spec/checking.md#clocks): refuse a clock that the evidence shows to be wrong, and serve where it leaves two times
open. Every neighbour has one vote, and each side is weighed against the origin's backers alone. So that liars cannot
make a wrong origin the more credible, a peer believes one that doubts itself if its own seeders agree. The checker's copy of the vote follows.
`--wrong-origins` draws the launches that were thrown away.

**Test.** `two_origins_that_go_wrong_together_stop_nobody`, `players_finish_though_every_server_was_wrong_from_the_start`,
`a_right_clock_among_many_wrong_ones_finishes` and `random_launches_with_wrong_origins_keep_every_promise` in `lab/sim/tests/wrong_origins.rs`,
and `crates/protocol/tests/rules/origin_clocks.rs`. The three cases that first showed it now finish, two of them on real processes.

**Cost.** Liars or wrong clocks that hold half of an origin's votes now make it doubt itself, even if its seeders agree with it. It then
[lets their time pass](a-crowd-of-wrong-clocks-passes.md), raises its alert, and sets no clock for `--correct-clock`. No format changed.

Of 2,000 stress launches from seed 26000000, four broke 5e before and five after, none broke 5f or 5g, and every player finished. With
`--wrong-origins`, every player finished in seeds 0 to 299, and two broke 5e (188 and 194).

**Independent check.** In 66 simulated launches, two of 40 peers lied, as players or as seeders, beside one or two origins that were right, wrong from the start,
stepped once, twice or by degrees, or frozen. Every player finished and the checker found no breach, though some were
[refused for a while](a-newcomer-is-refused-for-a-moment.md). Seed 188 is [a thawed origin's old votes](a-thawed-origin-counts-old-votes.md).
In 194 wrong clocks had outvoted two origins. The third restarted, and the player that we traced kept its dead link to it for 2.2 s more.

The checker is stricter than before about when a doubt is due. Allowing a doubt whenever the origin is wrong excuses no other peer. It is looser about when a right
origin may doubt, and so excuses more wrong clocks than before. That is less than 5e asks, but those origins hear what wrong ones would, whose players 5f
protects. [The record's page](../../lab/checker/README.md) now lists it among the gaps.

**Run again.** Of the 10 stress launches that failed on an origin's clock, 5 still do: three break 5e, and 5101553 and 5104631 break 5f by under 50 ms, as before.
