# Do the tests guard the eleven rules?

A launch that keeps its promises does not show that a rule is tested: most rules matter only against one attack, at one
moment. So each clause has a short test that makes that attack on one node, and a patch that takes the clause out.
`scripts/remove-rules` applies each patch to a scratch copy, and requires its test to fail. All 39 are caught.

| rule | the removal | the test that fails |
| --- | --- | --- |
| 1a | Code outside the MAC gate makes a `Checked` of a held block. | does not compile: the fields are private |
| 1b | The type is given a second way in, and blocks are mixed as soon as they are written. | `a_held_block_stays_out_of_every_mix` |
| 2a | A stamp also covers blocks that arrived after it was asked for. | `a_stamp_asked_for_before_the_block_arrived_releases_nothing` |
| 2b | A stamp also covers keys that were already public. | `a_stamp_given_after_the_key_was_public_releases_nothing_under_it` |
| 2c | Only sealed blocks are tried. | `a_block_that_missed_the_seal_fails_under_the_very_next_key` |
| 2d | Code outside `store/sealed.rs` makes a `Sealed` of a block that no stamp covers. | does not compile: the fields are private |
| 2e | A block that is not `Sealed` can pass. | `a_stamp_given_after_the_key_was_public_releases_nothing_under_it` |
| 3a | Tags are published bare. | `bare_tags_allow_a_forgery_and_masked_ones_do_not` |
| 3b | Every generation has the same masks. | `two_pages_do_not_unmask_each_other` |
| 3c | The mask key is derived as the matrix A is. | `no_two_derivations_agree` |
| 4a | Signed messages do not say what they are. | `a_signature_fits_no_other_type_or_patch_even_with_the_same_fields` |
| 4b | Signed messages do not name the patch. | `a_good_block_of_one_patch_is_not_a_bad_block_of_another` |
| 4c | Signed messages do not name their chain. | `a_stamp_cannot_be_altered_forged_or_moved_to_another_patch` |
| 4d | A batch's leaves are hashed as its inner nodes are. | `a_good_block_whose_coefficients_are_a_forged_leaf_frames_nobody` |
| 4e | Once a batch's root is known, its blocks may carry any signature. | `a_remembered_batch_lets_in_nothing_that_a_stranger_would_refuse` |
| 5a | A failed MAC is taken for a proof. | `a_failed_mac_costs_the_link_and_expels_nobody` |
| 5b | An origin tags whatever its disk gives it. | `an_origin_tags_no_generation_that_has_rotted` |
| 6a | The chunk of the file may come from another column than that of the payload. | `no_splice_of_true_parts_convicts_an_honest_signer` |
| 6b | Past the end of the file, the proof may quote any bytes. | `a_column_past_the_end_of_the_file_needs_no_file_chunk_and_allows_none` |
| 7a | A block that adds nothing is thrown away. | `a_redundant_block_is_judged` |
| 7b | Held blocks go with their sender's link. | `a_block_is_judged_though_its_sender_has_gone` |
| 7c | A peer that has the patch ignores blocks. | `a_block_is_judged_though_the_download_is_over` |
| 8a | A matching hash is enough, whatever the padding. | `corrupt_padding_does_not_pass_with_a_matching_hash` |
| 8b | A matching hash clears every held block of the generation. | `a_dependent_33rd_block_does_not_pass_with_the_other_32` |
| 9a | Mixes of a decoded generation are signed untested. | `rot_in_a_whole_generation_is_noticed_and_not_signed` |
| 9b | Mixes of checked blocks are signed untested. | `rot_in_a_checked_block_is_noticed_and_not_signed` |
| 9c | Private tags are made from bytes that were not hashed. | `a_seeder_hashes_again_after_a_restart_before_it_signs` |
| 9d | What an earlier run left counts as verified. | `after_a_restart_a_player_keeps_only_what_it_has_hashed_again` |
| 10a | Blocks that are late take up no memory. | `no_more_is_requested_than_there_is_room_for` |
| 10b | One neighbour may be asked for the whole budget. | `one_neighbour_cannot_take_all_the_room` |
| 10c | Any number of generations may be open. | `a_block_of_every_generation_neither_overfills_the_quarantine_nor_wedges_it` |
| 10d | A full quarantine takes no more blocks, even of generations that it has started. | `a_block_of_every_generation_neither_overfills_the_quarantine_nor_wedges_it` |
| 10e | Blocks that are kept only to be judged have no limit. | `blocks_that_nobody_asked_for_are_kept_only_up_to_a_limit` |
| 10f | A neighbour's seals have no limit. | `a_flood_of_seals_is_not_queued` |
| 10g | Links have no limit. | `strangers_cannot_add_links_without_end` |
| 11a | A bar is for good. | `stalling` |
| 11b | Each fault doubles the bar, with no cap. | `a_frame_that_is_no_message` |
| 11c | Useless blocks cost nothing. | `useless_blocks` |
| 11d | A false relay is taken for a proof. | `relaying_a_false_key` |

## What trying it showed

- **6b was missed at first.** Its test offered a file chunk of 4 KiB for a column of padding, which a check of the length
  alone refuses. A verifier that took any short chunk there passed it, and could have convicted an honest peer. The
  verifier was right; the test now tries that framing.
- **1b was caught for the wrong reason**, by an assertion in the test's set-up. The script prints each failure's message for
  that reason. It now fails because a bad block was sent.
- **A removal can go stale and still apply.** 9c was missed once, after the hashing that it took out had moved to another
  function. Run the script again after any change to the code that a rule rests on.
- **A test can lose its grip when the rig changes.** 10b was missed after offers became standing requests. Its test counted
  only the three oldest requests in each round, which had been all of them, so it passed with no share at all. It now counts
  every request that stands, and requires that the attacker came near its share and that the honest neighbour is asked in
  every round.
- A stranger's first blocks are tried at once against the last public key. A test of the wait for the next key must
  therefore send a real forgery, one that passes under the public keys, or it tests the shortcut.

## The fuzzer needed the same treatment

Eleven minutes on the `player` target found nothing, in 149,000 inputs. To see what that was worth, we replayed its corpus
against five of the removals above (2a, 8a, 8b, 9a, 9b). It caught one, 8b. A derived list of steps ends at each entry by the
toss of a coin, and many steps cost a link, after which that neighbour's steps did nothing.

Scripts now run to the end of their input, and steps that trade blocks link again first. Within minutes both `player` and
`origin` found one fault: a `BlockLeft` for a block that was still being mixed took the count of loaded blocks below zero if
that mix was then given up. Only a driver that miscounts could cause it, not a neighbour. The node now counts the blocks that
it has handed over, and ignores a report of any other. Ten more minutes on each found nothing, in 83,000 and 107,000 inputs,
and the `player` corpus then caught all five removals.

The other targets ran for eleven minutes each, on less than half a core of a busy machine, and found nothing: `formats`
20.6 million inputs, `text` 3.5 million, `proof` 682,000 and `state` 81,000.

We repeated this after the scheduler, the conduct table and the culprit log were rewritten. Ten minutes each on `player` and
`origin` found nothing, in 78,000 and 99,000 inputs, and nor did two minutes on `formats`, in 4.9 million. The `player` corpus
caught four of the five removals after two minutes, and the fifth, 9b, after ten.
