# `promote` makes a release live that a running origin knows to be withdrawn

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A beta was withdrawn, and the studio's machine was then restored from the night's backup. `promote` of that release ended with 0, and every player of the channel then exited with 11.

**Cause.** The origins were asked only if a site was out of reach.

**Fix.** They are asked whenever the live release changes. A silent one holds nothing up, since a first launch has none running.

**Test.** `a_restored_studio_promotes_no_release_that_an_origin_knows_to_be_withdrawn`, which failed before.

**Cost.** A promotion takes up to 2 s longer while an origin is down.
