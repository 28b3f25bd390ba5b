# A partition, or the loss of two disks, let a proven culprit back in

Found as K8. Severity S2. Partly mended.

**How it showed.** In stress seeds 1003330 and 7601302 a culprit called a player that could reach no holder of its proof, and was let in after `16T`.

**Cause.** A player held a proof only once its culprit had called, and no expulsion may stand without evidence.

**Fix.** Players now collect every proof (`justice/proofs/collecting.rs`). The new message `CollectProofs` is only a wish, so it starts no search and
takes no place in a queue. Both ends give it 1/32 of what their lines carry in blocks, or one proof a second, and proofs that are waited for use
that share first.

**Test.** `a_partition_lets_no_culprit_back_in_once_a_player_has_had_time_to_collect` and the others in `crates/protocol/tests/rules/collected_proofs.rs`.

**Cost.** Protocol: one new message. With 12,500 culprits each player receives and stores 40 MB, which is 0.1% of 40 GB, and verifies them again at each
start. It prints an `expelled` event for each. Up to 3% of a line goes to this while it lasts, or 5% of the slowest. A player stops at 16,384 proofs.

**Still open.** A player that is cut off from every holder before it has collected a proof still lets that culprit in, 16 intervals after it calls, as
in both of those seeds. Sending the proofs with the log would take 85 s for 12,500 culprits on 3.75 Mbit/s, where 10 s are allowed. Expected failure:
`a_partition_straight_after_the_log_entry_lets_no_culprit_back_in`.
