# Checking the ledger's tests

[The ledger](the-ledger.md) and [clocks by true time](clocks-by-true-time.md) changed promises, the checker and hundreds of tests. A replaced test must be as strict, in the judgement of
somebody who did not write the change. One such reader compared 7b128498 with the ledger's first stage. **The verdicts are model-labelled.** They come from reading diffs, except where a run is named.

A script compared the names of the tests: 3,273 before, 3,388 after, 254 gone and 369 new. Many of those that went were renamed or rewritten. No test was newly ignored, and no pinned seed,
scenario or rule's removal was dropped. The authors' own lists were honest: both wrong answers below lay in changes that they had marked as weaker.

## What had got weaker

| test | what running the stricter form showed | now |
| --- | --- | --- |
| Two amendments that cross | **A wrong answer.** The slower `amend` exited with 0, and its own mirror was in no list. The manual still promised exit 5. | [Mended](bugs/two-amendments-at-once-lost-one.md), and the test is back. |
| A new origin in the studio's folder, after a withdrawal that went only to a site and to an origin that is then lost | **A wrong answer.** `withdraw` exited with 0, and a player then installed the release, whether or not the site could be read. | Mended: such an origin [looks at the noted sites](an-origin-after-a-start.md), and the test is back. A site that is unmounted was still passed over, also by `promote`, until [a later mend](bugs/a-new-origin-passes-over-an-unmounted-site.md). |
| A torn withdrawal that appears while `amend` runs | Nothing is overwritten. | Restored. |
| A hotfix on a copy, beside a staged release | It could pass merely because the player found no manifest. | The player now has both manifests. |
| `withdraw_elsewhere` took any exit code with the right message | Not run in a failing form. | It takes only 0 or 7. |
| An origin that restarts behind a redirect, with an earlier format's withdrawal only beside the manifest | **The origin never learnt of it.** The new test told the origin directly. | [Mended](bugs/a-restarted-origin-misses-a-withdrawal-behind-a-redirect.md) later, and the test is back. |
| Launches in which an origin's clock is off at all now get time servers | Without them, an origin at +0.3 s refuses a player at −0.3 s, which breaks 5f. That launch held at 7b128498. By default the player corrects itself and finishes. | It is in [the stated limit](../docs/spec/checking.md#clocks), with a test. No random family has a wrong origin without time servers. |

## Promise 8

**8a and 8b are at least as strict as before,** in their words and in the checker. Every old clause and time is kept, and the new edge of 8b limits only the new clause on receipts.
The store's confirmation stands where a mirror's did, under the same conditions. The reader found no history that the old 8a or 8b forbade and the new allow, beyond that exchange.

**8g allows two new histories.** A player may wait for ever beside an origin that cannot read its source, which is the price of the design. And the checker owes no confirmation from the moment of a
replacing promotion, even if that has reached no origin. The words also excused an origin that never tried to read its source, and now say "can read".

8f lets a peer that has heard of a withdrawal go on sending ledgers.

## The additions to 4a, 4c and 5e

The promises have the agreed words. The checker measures each condition from the plan and the harness's record, and lists each case apart. Its excuses for an origin's error or doubt are gone:
a right clock that is refused now breaks 5f, whatever the origin's clock did.

For 4a, a flooded downlink closes a path in both directions, so a flooded witness excuses its neighbours. That is the generous reading of the words.

For 5e it excused more than the words, in three ways. All have [since been removed](clocks-by-true-time.md#the-checkers-three-excuses).

- An origin knows the time only while *most* of its servers are true. The words say *a* true server.
- An origin's own doubt is not due because another origin knows the time.
- The round trip is the plan's largest, as it was before, and not the path's own.

The simulator's tests of votes keep their seeds with stricter outcomes, but with time servers. In the rules, twelve crowds under five errors stand for about 50 tests of an origin's votes. The reader
checked the table, and did not match it with them one by one. Tests in which a player outlasted a wrong origin have the opposite outcome, by design. Late refusals of wrong clocks are still an expected failure,
now with more seeds.

## Changed on purpose

These follow from the design, and are in [the changelog](../CHANGELOG.md). Each takes a step that an old test refused, or ends one that it allowed.

- Another channel's release of a higher rank replaces a game, so a beta's player can be taken to a hotfix of the old game.
- A tool that is promoted on the game's own channel replaces the game.
- A pre-load that is unlocked last replaces any other release, whatever their files.
- A file under 32 KiB at a dropped path is the player's.
- Behind a stale cache, a release that was promoted without `--copy` cannot be found.
- A beta's renewal key is the whole game's.
- `withdraw` does not fail for a site that no origin follows, and backups are not searched.

The other deleted tests asserted on notes, serials, channels of one name or `--web-confirms`. One loss had no successor until [a later mend](bugs/with-the-origins-down-no-mirror-was-read.md): an amendment with no origin did not notice a withdrawal that only a mirror had.

## Set-ups, lanes and scripts

- `mirrored_studio` passes `--unconfirmed`. That makes no test vacuous: a refusal must now come from the install alone, and each success still checks the game's files. Those tests no longer show that such an update is confirmed.
- `random_channels` keeps its seeds. Its model allows the steps above, and newly forbids going back to an earlier ledger.
- The sweeps' lanes cover every step, and CI's two profiles are each other's complement. Skipped tests still fail CI, and doctests run.
- The changed copies of the bug scripts differ only by the designed refusals, with two cautions. The script for `--web-confirms` says mended only because the option is refused. And the relay's script proves nothing unless its path has the wire's version.

## What was not read

A last look at the changes up to 2cd5c319 found none that weakens a test of 7b128498. The new test of a game's life is lenient in a round with a rollback, where it allows any release that the channel has had and that is not withdrawn.

The reader did not read the new tests beyond their names, nor the rewritten rules' tests of channels and keepers, the checker's `doubts.rs`, the tests of formats or the fuzz targets.
Of the product, it read only what the failures led to. It ran neither the bug scripts, `scripts/break-builds` nor the whole suite.
