# Liars that outvote two origins, one of them wrong, get right clocks refused

Found as K5. Severity S3. Partly mended.

**How it showed.** In seed 3003762 one origin was stepped to the time of a crowd of wrong clocks and liars, which bore it out and made the right
origin doubt itself. Right clocks stayed refused for 3.4 s.

**Cause.** A peer believes an origin that is sure over one that doubts itself.

**Fix.** It believes the one that doubts, if most of the seeders among its own neighbours agree.

**Test.** `seeders_decide_between_an_origin_that_doubts_itself_and_one_that_is_sure` in `crates/protocol/tests/rules/whose_clock.rs`.

**Cost.** Lying seeders can help a wrong clock to pass.

**What cannot be decided.** The sure origin is right, as are most of both origins' neighbours, and the peer is wrong by as much as the origin that doubts.
Or that origin and the peer are right, and the rest lie or are wrong. A newcomer hears the same in both. It goes by the majority, and is refused.

**Independent check.** Two lying seeders among 40 peers, beside a wrong origin and a right one, stranded nobody in ten simulated launches.

**Still open.** If one origin's clock is wrong, and most neighbours of every origin tell that same time, a right clock with no seeder beside it is refused
while that lasts. The expected failure is `a_right_clock_with_no_seeder_is_served_though_liars_outvote_both_origins`.
