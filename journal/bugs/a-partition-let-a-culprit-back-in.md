# A partition, or the loss of two disks, let a proven culprit back in

Found as K8. Severity S2. Partly mended.

**How it showed.** In stress seeds 1003330 and 7601302 a culprit called a player that could reach no holder of its proof, and was let in after `16T`.

**Cause.** A player held a proof only once its culprit had called, and no expulsion may stand without evidence.

**Fix.** Players now collect every proof (`justice/proofs/collecting.rs`). The new message `CollectProofs` is only a wish, so it starts no search and
takes no place in a queue. Both ends give it 1/32 of what their lines carry in blocks, or one proof a second, and proofs that are waited for use
that share first. In both of those seeds the cut comes before the player has collected the proof.

**Test.** `a_partition_lets_no_culprit_back_in_once_a_player_has_had_time_to_collect` and the others in `crates/protocol/tests/rules/collected_proofs.rs`.

**Cost.** Protocol: one new message. With 12,500 culprits each player receives 40 MB, which is 0.1% of 40 GB. It stores them in 12,500 files, and a second time
if they come in bursts. At each start it verifies them all before it is on the network, which takes about two seconds of one core, and longer from a cold disk.
It reports an `expelled` event for each. Up to 3% of a line goes to this while it lasts, or 5% of the slowest. A player stops at 16,384 proofs.

**Independent check.** One neighbour stopped a player from collecting at all, by repeating a proof that the player had. Only new proofs now use up the downlink's share:
`a_neighbour_that_repeats_one_proof_does_not_stop_a_player_collecting`. A neighbour can still [use up a holder's share](one-neighbour-takes-the-share-for-collectors.md) by asking it for proofs, so that collectors depend on other holders.
The events could fill a slow launcher's queue and crowd out `saved`, which now has places kept for it (`nor_can_unread_news_of_culprits`). A person is shown only the first three.

**Run again.** With audits in place, both launches still break 4c.

**Still open.** A player that is cut off from every holder of a polluter's proof, before it has collected that proof, lets the polluter in again 16 key intervals after it calls.
Sending the proofs with the list of polluters would take 85 s for 12,500 of them on 3.75 Mbit/s, where 10 s are allowed. Expected failure:
`a_partition_straight_after_the_log_entry_lets_no_culprit_back_in`.
