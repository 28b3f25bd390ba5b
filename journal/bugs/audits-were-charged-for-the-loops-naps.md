# Audits were charged for the loop's naps

Found as new. Severity S2. Mended.

**Found by.** The simulator, once it had [the loop's period](../less-to-do.md#what-the-simulators-naps-found).

**Promises.** 4a.

**How it showed.** With no keys, stress launch 77000806 expelled after 10 to 31 key intervals, against 0.5 to 4 with no naps. Real peers always napped, so they had this fault, and the simulator did not.

**Cause.** A job for an audit costs the time until the node has its outcome, and audits get an eighth of the time. The outcome waited for the end of the period. So a job of 0.2 ms cost 10 or 25, and a peer did twelve or five in a second.

**Fix.** While a job that leads towards a proof is unfinished, an outcome ends the nap. That launch is back at 0.7 to 3.5.

**Test.** `a_holder_awaits_the_outcome_of_a_review_but_not_of_a_mix` in `crates/protocol/tests/rules/deadlines.rs`, and `every_path_that_honest_peers_could_find_is_found_in_time` in `lab/sim/tests/late_expulsions.rs`.

**Cost.** One more wake-up for each such job. Their budget limits that.
