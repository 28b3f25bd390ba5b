# Suspicions that did not hold

Independent tests left these without a reproduction. None breaks a promise.

| suspicion | how it was checked | what was found |
| --- | --- | --- |
| `copy_patch` takes an object with bytes after its end. | Two bytes were added to an object in a stopped origin's store. | The origin cut it to its length at the next start, and a player installed from it. `promote --copy` cuts such an object too. |
| `withdraw MANIFEST` misses a copy that fea3be8c's `promote --copy` made. | With both programs. | It does, since that program noted no copies, and it says to run it on the channel too. Such a copy cannot say yes: with the origin down, a player exited with 13. The changelog has the step. |
| An origin sends a withdrawal without the channel of the rollback. | By reading. | It does. A player whose cache is stale exits with 11, as promise H11 says, and gets the rollback once its cache does. |
| A killed seeder leaves a `*-new` draft. | By reading. | The draft's name is fixed for a server, a release and an object, so kills do not add up. A store deletes it with its object. |
| Two bad blocks got no verdict at a change of release. | From the judge's report. | The players had not asked for them, and promise 4e lets such blocks be dropped unchecked. |
| A game without `--product` cannot gain one. | By reading. | That is the rule which keeps an add-on from replacing such a game, and `release` warns of it. The change takes a new channel, and `--replace` once. |
| A server does not hash a large copy again at a restart. | By reading. | It checks each generation before it first serves it, as [the manual](../docs/reference.md) says. |
| Players count culprits twice after an origin has lost its log. | `culprits_that_an_origin_lists_again_after_losing_its_log_are_counted_once`, with 525. | The count stayed right. It was seen when logs still had short ids. |
| A saved `get` that holds a proof takes 10 s offline, and exits with 11 after a withdrawal. | On real processes. | Both are so, and we kept them. `saved` came after 0.1 s, and the output stayed. The wait is a witness's two intervals, and promise W3 asks for the 11. The manual now says so. |
| A ticket for a newer release keeps a half updated game from being finished while its channel is gone. | An update was stopped in a rewrite, and run again with each release's ticket. | The mix was finished both times. With the newer ticket, the game went on to that release. |
| Rot in an object that a new release shares ends that release at a following origin. | Every object was damaged before each of four promotions. | No release ended, and a player installed each. |
| A following server deletes too much, or nothing, while a channel is unread. | `while_a_channel_is_unread_only_what_another_has_dropped_is_deleted` | It deletes just what the other channel has dropped. |
| `wrong_port` is wrong behind a NAT. | A real origin behind a router that lets no machine call itself. | With no forwarded port it warned throughout. With one, it warned until its first caller, [as its page says](bugs/the-dashboard-is-fine-while-the-origin-is-on-the-wrong-port.md). |
| A stranger keeps its place when a server drops the release. | `a_swarm_that_leaves_gives_its_places_back`, whose callers show no ticket. | Leaving now closes every link of the swarm. |
| A witness leaves at once if its budget runs out long after its save. | `a_witness_has_its_whole_stay_whenever_the_linger_ends` | Its stay now counts from the end of the linger. |
| `Retry-After` for an object silences the channel on that site. | `retry_after_binds_the_whole_site_in_seconds_or_by_its_own_clock_up_to_a_limit` | It does, for six minutes at most, as the site has asked. An origin that follows the channel hands it over meanwhile. |
| The Node wrapper's koffi types clash with a launcher's. | By reading. | The wrapper no longer uses koffi. |
| Following servers grow with each promotion. | The long run, to 309 promotions. | Links, descriptors and threads stayed level. Memory stayed between 10 and 18 MB. Files grew by six or seven for each withdrawal, which is kept for good. |
| The siege fails with the new wire format. | `tools/siege/run 120` | Everything held. |
| `--quick` trusts a kept file that was edited to the same length, once a release no longer keeps it. | On the real programs, with and without a check in between. | The edit was set aside, the release's file was written, and `verify` passed. |
| An old list of seeders puts back one that was struck off. | A player was given a list that named only a seeder with no ticket. | That seeder could not start, and the player saved from the origin. A list admits nobody, so only the end of its ticket shuts a seeder out. |
| Tagging ahead fails at the end of a chain of keys. | With keys 100 ms apart, a player downloaded from 370 s to 455 s after the origin's start, and so across the 4,096th. | It never stalled, no block failed, and no key was older than 102 ms. |
| An origin that a later release adds cannot serve a rollback. | With only that origin running. | It cannot, since a manifest names its own origins, and the player waits for one of those. `promote` now says so at the rollback. |
| A link stalls when the notes' clock wraps, after 71 minutes. | One real download ran for 76 minutes over a line of 1 Mbit/s. | It kept its link, and 0.97 to 0.99 Mbit/s through the wrap. |
| An origin's memory grows for ever with players who have come and gone. | 48,000 real players, each with a new key and address, in 65 minutes. | It reached 27 MB. After the first 16,384 it grew by about 290 bytes for each. That fits its directory, which keeps a player for four hours and 524,288 at most. The run reached neither limit. |
| One object that cannot be opened ends a seeder. | An independent test saw it. | It exits with 1, as promise F13 says. A file that cannot be read is not taken for a damaged one. |
| A ticket for a newer release keeps a game half updated. | `a_ticket_for_a_newer_release_does_not_keep_a_game_half_updated` | It is finished, with the ticket that the install has kept. |
| `--quick` takes an edited kept file for the release's own once its mark is gone. | `a_quick_update_sets_aside_an_edit_with_the_same_length_and_time_once_its_mark_is_gone` | It is set aside. |
| An origin that `amend` added gets its old key back, after a release has left it out. | By reading `earlier_keys.rs`, and `an_origin_that_was_added_keeps_its_key_after_a_beta`. | It does, as [the manual](../docs/guide/servers.md#add-or-move-an-origin) promises, since its server still runs with that key. A leaked one is retired by a withdrawal or by `--new-origin-key`. |
| `--fetch-only` syncs nothing if the stage already has everything. | By reading. | Every fetch of an open release now syncs the staged files and their folders before `fetched`, also with nothing to download. |
| A pre-load's `--parts` change the old game's, a resumed update gets its whole `--max-disk` again, `status` ends a rewrite, and `release` passes over a kept link. | `the_parts_of_a_preload_count_only_for_its_release`, `a_resumed_update_keeps_to_the_limit`, `status_is_not_taken_for_the_running_game` and `a_link_that_would_be_kept_is_refused_once` | All four were bugs of fea3be8c, and each is mended and has its page. |
| A holder that retracts a generation before it refuses a request gets no demerit, and so can stall a player. | `colluders_cannot_pass_the_last_blocks_to_each_other_by_retracting_generations` | It gets none, like a holder whose copy has rotted. But each refusal puts it in arrears and gives others their turns, and the player finishes. |
