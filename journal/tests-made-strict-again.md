# Tests that were made strict again

An independent review listed the tests that had been loosened up to fea3be8c, and the checkers' excuses. A reader who had written none of them went through that list,
and through every later change to `tools/` and `lab/checker`.

## Changes since fea3be8c

| change | verdict |
| --- | --- |
| Histories always gave `--web-confirms` and `--origins-down`. | **Looser, mended.** The seed draws each, and `scripts/test-history` has neither. By default one held-back player has a true mirror, whose statement must be no yes. The programs of fea3be8c break 8a in that history, as they should. An origin also misses the first `unlock`, which by default must then give nobody the key. |
| Short ids left both checkers. | As strict. The product has none, and whole keys are judged as before. |
| Two situations release with `--web-confirms`. | Needed: they install from a mirror with no origin up. |
| The situations' web server ignores a query, and strangers speak version 4. | Needed, and as strict. |
| `each-call` no longer runs `withdraw` again after a warning. | Stricter. |

**U4 in history 841021.** The judge was wrong. A game with no record had a player's file at a dropped path, with no piece of the old one in it. That may be a save, so it
[must stay](bugs/a-played-copy-with-no-record-sets-saves-aside.md). The judge now asks that such a file be set aside or reported as `left`.

## Later changes, read by somebody who had made none of them

| change | verdict |
| --- | --- |
| 36f14276: the expected failure of a thawed origin became a plain test. | Stricter. It has the same 200 streams and the same measure, and all must now be in time. |
| a183b612: the honest neighbour links after the twenty liars, and not before. | Stricter. With its rule taken out, the test fails in the new order, and passed in the old. |
| 822a7c31: an expected failure for a path that has only just formed. | It only adds. Its second seed runs only once the first holds. |
| 941dab68: a relay's mock makes an offer to every sender, and again after 5 s. | As strict. The player reads the same answers, and the same is asked of it. The other test in that commit is stricter, since its origin can no longer write into the studio's folder. |
| 70c84ce7: a new player's way out of a large beta became an expected failure. | **Looser, mended.** The refusal is [an open bug](bugs/a-beta-that-swaps-a-helper-cannot-be-left.md), and fea3be8c has it too. But the test had also lost its exit code, its comparison of the whole game, and the live game that has moved on. All three are back. The last showed a further refusal, which is now on that page, with an expected failure of its own. |
| 20175ca1: random histories of channels gave `--ask-for 0s`. | **Looser, mended.** A wrong yes at a second asking could not have shown. They now give 4 s. Five of the 201 updates wait, and all end as they did. |
| cde29a7a: a player beside a synchronised origin that seems to leap ahead must now be refused, where a test had asked the opposite. | Accepted, by reading. The player has the same inputs after its own freeze, so no test of a player can ask for both. The wrong step is now tested at the origin, which knows of it, and in both directions. |

## Tests that had been loosened before

| test | now |
| --- | --- |
| Blocks wait for the MAC | **Replaced** by `waiting_for_the_mac.rs`. In a download that takes no time, each block that no generation's hash covers is served to nobody before the key, and then gets the MAC's verdict. Each of its tests failed with its rule taken out. The old test also had whole generations wait, which the product no longer does: their hash is the stronger check. |
| The flaw `skips-a-check` | Its old form, one block in twenty with tripwires at work, let no bad block pass in three launches, since tripwires leave the MAC so few. **Replaced** by `overlooks-one-mac`, which passes a single bad block in a launch. |
| The judge's U2 | **Restored.** A sealed history now breaks U2, by [an open bug](bugs/a-played-copy-with-no-record-pre-loads-the-whole-build.md). |
| `a_few_whole_answers…` | **Partly restored.** The server's own count has its limit of 1.2 again, but for answers on which the player hangs up. What those put into a socket's buffer depends on the scheduler. |
| `stampede-10k` | **Restored** to the launch with no list of seeders. It has not been run again. |
| `injectors` | Accepted. It only gained an attacker, and every promise is judged for both. What had failed was the proof that an attack of that kind reached somebody. Why it did not is still not traced. |
| The judge's 8a, after history 88510 | Accepted. It no longer dates a download by the hashing that follows `saved`. |
| `…slow_to_reach`, and the dead addresses | Left as [an earlier reader](reading-the-replaced-tests.md) judged them. |

## The checkers' excuses

- **A withdrawal after the deadline** no longer excuses a late player.
- **A witness that leaves by itself** must have handed on its evidence. The lab's checker asked that already, and the histories' judge now does.
- **The others stay,** and [the checker's page](../lab/checker/README.md#where-the-checker-asks-for-less) lists them. Most stand for an open bug. Four do not:

| excuse | what it could hide |
| --- | --- |
| a player that is wiped after its save | `players_that_are_wiped_after_their_save_get_the_patch_again` now asks for the second save. |
| an open link between two NATs | The histories' judge follows open links. The lab's checker still does not, so no simulated launch is judged on them. |
| a first bad block that nobody asked for | Nothing: promise 4e allows it. |
| a yes that outlasts a freeze | Nothing that can be mended. No clock of the player's shows the freeze, so it is as if the withdrawal had come just after the yes. |

## Every history that was run for this

All ran on full cores, with at most 50 s of faults. From the sixth on, they have a pause of a second before the held-back players' cut ends: without it, an altered history showed that a change with no yes could pass.

| seed | extras | broke |
| --- | --- | --- |
| 88009 | none | X10 once. It was not kept, and is not traced. |
| 88009, with no faults, on fea3be8c | none | 8a, as intended |
| 841021 | sealed | U2 |
| 88009 | sealed, and both options | U2 |
| 841021, with only the origins down | sealed | U2, and E3 once: the key began a new download, which ended a reported stall one second before the first block came. |
| 841021 | sealed | U2 |
| 88009 | sealed, and both options | U2 |
| 88009 | none | Nothing, but no attacker had started: the new refusal of a release by `get` had stopped the lab's attackers too. That is mended, and such a history now fails. |
| 88009 | none | nothing, with 14 injectors |

## What independent checks of these changes left to do

- The judge of U4 accepts a file that is reported as `left`, without checking that it shares no piece with the old one. That lets nothing through, since the recorder's edits replace the whole file with random bytes. No history makes a partial edit.
- The new check of 4a has a deadline, so it cannot fail `scripts/test-history`; `witnesses.rs` guards that rule in CI. The new check of P4 now can. That script's seed does not draw `--web-confirms`.
