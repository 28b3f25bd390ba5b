# A partition, or the loss of two disks, let a proven culprit back in

Found as K8. Severity S2. Partly mended.

**Family.** Forgers that go free.

**Found by.** An independent review, in the stress launches.

**Promises.** 3b, 4b.

**How it showed.** In stress seeds 1003330 and 7601302 a culprit called a player that could reach no holder of its proof, and was let in after `16T`. That broke 4c as well, since a neighbour
that the culprit had not called still shut it out, and so was a witness.

**Cause.** A player held a proof only once its culprit had called, and no expulsion may stand without evidence. A first fix had players collect the proofs, but only after `2T`, from any neighbour at random,
and on an idle line at one a second. Both seeds still failed.

**Fix.** A player asks for a proof as soon as it has the log's word, the newest first, of the neighbour that last answered and otherwise often of a source (`justice/proofs/collecting.rs`). The request, `CollectProofs`,
is only a wish, and starts no search. Both ends give it 1/32 of what their lines carry in blocks, or one proof a second. If neither line has anything else to do, each proof is also followed by the next as
soon as it has crossed, which makes no queue on however slow a line. Seed 1003330 now holds. Where the line could not have carried the proofs, [there is no fix](the-word-outruns-the-proofs.md).

Seed 7601302 held under one version of this and failed under the next. Players stop 0.6 s after the word, and come back beyond a cut. Some thirty players had asked for that proof, and
the busy origin's share is eight a second. Sources [now have a larger share](the-word-outruns-the-proofs.md).

Seed 1003330 failed again once forwarders [sent fewer proofs back](returning-attackers-crowd-out-blocks.md), and then held again. That is chance: under 60 random streams its launch had a lapse in three before that change,
and in two after it. In the one that we traced, the players each ask a colluding seeder for the proof, and would ask again only an interval later. But the origin is rolled back 1.2 s after the word, and the honest seeder is wiped at 3.3 s.

So the newest few proofs are now collected eagerly. For 32 of them, and one more in each interval, a player asks even on a full downlink, an origin first, and another neighbour after `T/4`. A holder saves up a further 64th
of its uplink for the crowd that asks at once. The table has how many of the suspensions at players had their proofs within one interval and within two, under three random streams each. Players that stopped meanwhile count as lacking them.

| | 1003330, first 20 s | 7601302, first 12 s |
| --- | --- | --- |
| before | 56%, 69% | 31%, 43% |
| eager, of any neighbour | 69%, 76% | 45%, 66% |
| eager, an origin first | 90%, 93% | 41%, 60% |
| eager, with savings | 76%, 85% | 55%, 75% |
| all three, which we kept | 93%, 98% | 48%, 66% |

Under 60 new streams, the first 62 s of 1003330 had no lapse either before or after, though the second row had one in ten streams. But the proofs that were lacking when a culprit called or the harness asked fell from 24 to 38 in a run to 5 to 24.

In seed 92000028 the last holders left 0.85 intervals after the word. The one player beside them had no origin, and had asked by lot among fifteen neighbours, of whom three had the proof. We tried asking one that is nearer to an
origin first, and then every second time. One of the four streams of `a_proof_is_collected_before_its_holders_lose_their_disks` then had five lapses, so we took that back.
A player now turns to such a neighbour only [after two requests in vain](../seeds-after-tripwires.md), and then draws lots again.

**Test.** `a_partition_straight_after_the_log_entry_lets_no_culprit_back_in` and the others in `crates/protocol/tests/rules/collected_proofs.rs`. Without eagerness and savings, `nor_does_one_while_the_line_is_full_of_blocks`,
`a_new_proof_is_asked_of_an_origin_first_and_soon_of_others` and `a_holder_saves_up_for_a_crowd_that_wants_a_new_proof` fail. `a_proof_is_collected_before_its_holders_lose_their_disks` in `lab/sim/tests/late_expulsions.rs` was an expected failure that searched 200 streams for a lapse, and now bounds that count. The search is kept beside it, to be run by hand, and found no lapse in its 202 streams.

**Cost.** Protocol: one new message. With 12,500 culprits each player receives 40 MB, which is 0.1% of 40 GB. It stores them in 12,500 files, and a second time
if they come in bursts. At each start it verifies them all before it is on the network, which takes about two seconds of one core, and longer from a cold disk.
It reports an `expelled` event for each. Up to 3% of a busy line goes to this while it lasts, or 5% of the slowest, and 16 more proofs in an interval on an idle one. Eagerness adds 100 KB at once and one proof in an interval to a downlink, some of them twice over, and 1.6% to an uplink. A player stops at 16,384 proofs.

**Independent check.** Of the first fix only. One neighbour stopped a player from collecting at all, by repeating a proof that the player had. Only new proofs now use up the downlink's share:
`a_neighbour_that_repeats_one_proof_does_not_stop_a_player_collecting`. Another [used up a holder's share](one-neighbour-takes-the-share-for-collectors.md).
The events could fill a slow launcher's queue and crowd out `saved`, which now has places kept for it (`nor_can_unread_news_of_culprits`). A person is shown only the first three.

**Independent check.** Of the later fix, with no partition: in two real launches with uplinks of 1 to 3 Mbit/s, beside `frame`, `flood` and `nag`, each of five honest peers came to hold the proofs against all five polluters.

**Still open.** A player shuts a polluter out on an origin's word, and fetches the proof later. When more than about 32 are convicted at once, their proofs get only a 32nd of a busy line, and nothing while the player is paused. If the player is meanwhile cut off from everyone who has a proof, or they all lose their disks, it lets that polluter in again 16 key intervals after the polluter calls. Far from the origins this can happen to a single proof, if its holders go within about an interval. A larger share for proofs would let attackers with spare tickets take as much from every download.
The expected failure is `a_partition_lets_none_of_a_large_crowd_back_in_while_the_line_is_full`.
