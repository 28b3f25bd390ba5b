# Reading the replaced tests

A replaced test must be as strict, in the judgement of somebody who did not write the change. One such reader compared 1607d67b with the tree that brought
[the yes](only-a-yes.md) and [one state for an install](one-state-for-an-install.md). A script listed the 29 tests whose names were gone, and the changed tests and
their helpers were read as diffs. The network's tests, the fuzz targets and the siege tool were left to another reader. The verdicts come from reading, except where a test was written.

| Tests | Verdict |
| --- | --- |
| The six of `driver/calls.rs` | **Weaker, restored.** One test of 24 addresses stood for them, without whole dials, late lookups or neighbours. Five are back in `rules/dead_addresses.rs`, and it keeps the sixth's case. They have 16 neighbours, not 40, since a question calls no more. It used to call every peer that the user names, and 16 others. |
| `a_neighbours_word_runs_out…` | **Missing, written:** `one_whose_last_neighbour_spoke_over_a_minute_ago_is_alone`. |
| `nor_beside_one_that_was_cut_before…` | **Weaker, mended.** Its successor tried only an empty file. The cut after 23 bytes is back, for `update`. `get` still saves there, by design. |
| The redirect's secret | Searched for in one file, whose name had changed. Now in all of `.patchswarm`. |
| Both `a_damaged_file_on_a_mirror_stops_no…`, a cut upload's exit 13, an origin added beside a folder that hangs | Changed on purpose: `update` waits for a yes. Each still checks what became of the update. |
| `withdraw` exits with 7 | Changed on purpose. The message that they expect appears only if some peer has confirmed, so they still show that. |
| `…slow_to_reach` | It wanted no save beside an origin that never answers, against promise 5. A late origin and a wait of 7 s are tested in its place. |
| `so_is_one_that_was_added_and_removed…` | The mirror is still not named. The successor shows that it says no yes, if the operator has made the upload that `amend` asked for. |
| `an_origin_that_was_down_learns…`, `a_seeder_calls_less_often…` | As strict. The lone origin keeps its expected failure. The harness deletes `.withdrawn` notes, which takes a way of knowing from the product. |
| `and_after_it_has_sent_one_block_and_gone`, the repair that waits for room | Stricter: they pass, on real processes. |
| `large.rs`, `half_repaired`, an edit between two writes, the model's ticks | As strict. `large.rs` writes its claim by hand, but `spooling.rs` stops a real repair at every step. An edit is kept in both outcomes. |
| Releasing or publishing again, `--force` in set-ups | As strict. The refusals went with their cause, and a new id is asserted. The guards have tests of their own. |
| A portal's exit 7, bad mirrors, a first probe of one byte, two tries in `slices.rs` | As strict. Every bad mirror must now be named. The product gives a manifest 8 tries. |
| `a_few_whole_answers…` | A new test that was changed after it failed under load. It had counted the kernel's buffers. It now allows 1.06 times the patch in bytes read, dropped answers included, where it allowed 1.2 in bytes sent. Accepted. |
| Installs: crashes, model, untouched, known wrong, the record's copy | As strict. "Not half updated" replaces "ready" where times are new, so the checks apply to more states, and an undisturbed run must now end ready. A stale copy of the record is now used, but never gives "ready". |
| Their set-ups: `replace`, `allow_older`, a folder's case, a dropped file behind a link | They follow the changelog. `kinship.rs` tests the new defaults. The file behind a link is named with an error, and is still not removed. |
| The Windows test of `--max-disk` | As strict: the same exit code and backup, and the new message. |
| A wrong clock that is refused late | Its drawn seed no longer shows the fault, and stays as a test that passes. The expected failure has another seed. Accepted. |
| The checker's restructuring | The same verdicts: its one new shortcut, in `desertions`, skips only what no deadline could breach. Its new excuses need a withdrawal that was heard. One such excuses every player from 5a, even if it is heard after the deadline. |
| Generators, seeds, scenarios, rule removals, promises 1 to 7 | No seed is dropped, and no draw or limit has changed. |
| Two flaws that hide the mirrors | Both flaws are new. With mirrors in reach, telling no neighbour breaks no promise, and a test of the rules covers it. |

The restored tests found no fault. Five of the six in `protocol` failed on a build with four faults put in on purpose. The bound on needless dials was not seen to fail.
