# A few slow clocks outvoted an origin whose backers had just been cut off

Found as new. Severity S3. Mended.

**Found by.** A developer, in a sweep of 3,000 stress launches.

**How it showed.** In seed 77002650 three players that were 9 s behind made a right origin doubt its clock, and were refused late.

**Cause.** Each new dissent began [a recount](a-thawed-origin-counts-old-votes.md), which drops the votes of those who stay silent, in case they left during a freeze. A cut had just silenced two backers.
But a freeze makes the neighbours look ahead, never behind.

**Fix.** Only a dissenter that is ahead begins a recount.

**Test.** `slow_clocks_do_not_outvote_an_origin_whose_backers_have_only_just_been_cut_off` in `crates/protocol/tests/rules/origin_clocks.rs`. It failed without the fix, and the seed now holds.

**Cost.** None.
