# After one stall, a busy origin never again made a tag page in time

Found as L1. Severity S2. Mended.

**Found by.** The independent review of liveness.

**How it showed.** An origin whose tagging took 60% of its disk stood still for four intervals. Three hundred intervals later no page was in time, its
memory had tripled, and a newcomer got no block.

**Cause.** After `2T` it forgot that a page was being made, and queued the job again. Workers that were `2T` behind thus had four times the load.

**Fix.** Pages wait in `freshness/pages/tagging.rs`. A generation has one job at a time, the workers have 256 at most, and the keys are chosen when a
job is handed over. Pages whose keys have passed out of reach are not made.

**Test.** `a_busy_origin_catches_up_with_its_tags_after_a_stall`, of 4 and of 60 intervals, and
`a_busy_origin_catches_up_with_its_tags_after_a_start_under_full_demand` in `crates/protocol/tests/rules/loaded_origin.rs`.

**Cost.** None.

**Independent check.** A real origin whose tagging took 60% of its disk, with keys every 200 ms, had its reads stopped for a minute. At the first look, 20 s later, every page
was in time, and its memory had grown from 26 to 27 MB. Killed and started again with every generation wanted at once, it had 77% in time after 6 s and all of them 20 s after that. A newcomer was served after both.
