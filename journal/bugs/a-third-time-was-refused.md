# Right clocks were refused for good beside a wrong origin and a crowd that was wrong in another way

Found as new. Severity S2. Mended.

**Found by.** A developer, in stress launches with wrong origins (seeds 32001143 and 32002111).

**How it showed.** The only origin was 4 s ahead, and most of its neighbours 2 s behind. It doubted its clock, and yet its seeders and every right newcomer were refused, and never saved.

**Cause.** A stamp has room for two times: the origin's own, and that of the largest group against it. The true one was a third.

**Fix.** If a second group would outvote the origin by itself, and tells a third time, the stamp refuses nobody. Any other origin's word still stands against it, except for the time that it names as its own.
At first it spoke for every time, and wrong seeders then bore each other out against a right origin (seed 32004500).

**Test.** `right_clocks_finish_beside_a_wrong_origin_and_a_crowd_that_is_wrong_in_another_way` in `lab/sim/tests/wrong_origins.rs`, and `an_origin_that_refuses_nobody_does_not_let_seeders_overrule_another` in
`crates/protocol/tests/rules/whose_clock.rs`.

**Cost.** Protocol: a stamp's span can be open at its upper end. Liars who are over two thirds of every origin's neighbours can now get all wrong clocks served at once, where they could only
[choose one time](a-crowd-of-wrong-clocks-passes.md). No bad block passes for that.

**Independent check.** On real processes, two or three right players all saved beside a wrong origin and a crowd that was wrong in another way (4 of 4 launches, and none saved in one without the fix). A single right player there was still refused and did not save (3 of 3), and nor did two when one neighbour shared the origin's error.
A second developer read both parts of the fix and undid each alone, and its test then failed.
