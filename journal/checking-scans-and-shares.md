# Checking paced scans and graded shares on real processes

[The check of every promise](checking-pre-loads-and-lists.md) was run again, by a tester who wrote none of the product, in the quick profile, five histories at a time.
**No run showed lost data, a wrong answer, a bad block that passed or an honest peer shut out. One of the last ten broke 4a and E2.** Nothing later than `4514e9ff` was run, and nor was `repeat`.

Every history needed [excuses that the brief does not have](checking-pre-loads-and-lists.md#the-ten), such as an injector with no origin or holder in reach.

## The ten

They ran `4514e9ff`, on 32 cores that builds and simulations also used. The load was 43 to 117.

| seed | launch | extras | cores busy | slowest expulsion, T | broken |
| --- | --- | --- | --- | --- | --- |
| 88635 | file | short list, deadline | 90% | 0.88 | none |
| 88636 | open release | long list, deadline | 90% | 1.05 | none |
| 88637 | folder | none | 90% | 1.08 | none |
| 88638 | file | none | 91% | 1.23 | none |
| 88639 | release | long list, sealed | 90% | 3.17 | 4a E2 |
| 88640 | open folder | short list | 86% | 0.9 | none |
| 88641 | file | long list, deadline | 87% | 1.5 | none |
| 88642 | release | deadline | 86% | 1.17 | none |
| 88643 | folder | deadline | 86% | 0.72 | none |
| 88644 | open file | long list | 85% | 1.23 | none |

**88639.** Two seeders shut one culprit out after 2.27 T and 3.17 T, with no origin in reach, and eight peers gave no `progress` for over 3 s.
Both fall in one stall, from about 72 s to 75.4 s, with the cores 98% busy. Most peers' events then had a gap of 2 to 4 s, and the recorder itself lagged by 1.46 s.
Between the injection and their expulsions, the two seeders' own records have gaps of 2.3 s and 2.6 s, which is more than they were late by.
So the machine is the likely cause. That is not proved, since their waits for a core were not recorded. The run counts as broken.

## Five before those changes

They ran `289ca993`, which has the two fixes below.

| seed | launch | extras | cores busy | slowest expulsion, T | broken |
| --- | --- | --- | --- | --- | --- |
| 88623 | file | none | 67% | 1.07 | none |
| 88624 | open release | long list | 64% | 0.68 | none |
| 88625 | folder | short list | 65% | 1.15 | none |
| 88626 | file | long list | 65% | 1.29 | none |
| 88627 | release | sealed, deadline | 64% | 0.86 | none |

## Other runs

| run | build | result |
| --- | --- | --- |
| 88628 to 88632 | `289ca993` | No verdict. The tester ended their batch to go on to the newer build, which deleted their programs as they started. |
| 88633 and 88634, with channels, hotfixes and following servers | `289ca993` | Nothing broke. |
| 88645, the same | `4514e9ff` | Nothing broke. |
| 88646, the same | `4514e9ff` | Nothing broke. |
| `situate` | `289ca993` | Two of 66 could not start, since the check's launcher lacked the header's new `parts`. Nothing broke. |
| `situate`, with that field | both | Everything held. K5 was not checked, as its example was not built. |

## Ten earlier ones

They ran shortly before `ac2cdf52`, on 16 cores. Their logs do not name the commit.

| seed | launch | extras | cores busy | slowest expulsion, T | broken |
| --- | --- | --- | --- | --- | --- |
| 88613 | folder | deadline | 78% | 1.06 | none |
| 88614 | file | long list, deadline | 79% | 1.21 | none |
| 88615 | release | short list, sealed, deadline | 77% | 0.87 | none |
| 88616 | open folder | long list | 78% | 1.06 | none |
| 88617 | file | none | 79% | 1.46 | none |
| 88618 | release | none | 62% | 1.23 | X9 |
| 88619 | folder | long list | 64% | 1.35 | none |
| 88620 | open file | short list, deadline | 64% | 0.83 | none |
| 88621 | release | long list, sealed, deadline | 60% | 1.28 | 3b |
| 88622 | folder | deadline | 63% | 1.22 | none |

- **88618, X9.** An update lingered for 0.2 s of 10, after a passing fault of the disk had ended its peer. `6e0731cc` starts a new one.
- **88621, 3b.** A proof came after 2.57 T. It was asked of a pre-load's peer, which was replaced when the key came. `29f9d9c7` asks the next peer too.

## Checks and tests that changed

These were judged by reading.

| change | as strict? |
| --- | --- |
| The judge's U2 | **No.** It excuses the whole build as the pre-load of a game with no record. It counts each, and judges the plan after the key. |
| The judge's 5a and U17 | Yes. They skip only the wait for a sealed release's key, which P4 judges. Progress counts anew at most once for a change of size. |
| The judge's 8a | Yes. It leaves out only what a peer that started after `saved` finds on its disk. |
| `d7c02c81` | Yes. It adds a test, and deletes fewer unfinished objects than before. |
| Leaving a beta | Yes, for a narrower promise (H2). The test asserts the refusal, and then the step back with `--allow-older`. `tools/month` gives that option for steps forward too, but the test takes one without it. |
| The stale channel's expected failure | Stricter. It must now pass, and checks the exit code and the whole game. |
| The simulator's budget of scans | Yes. It has the same limits with the pace off, and the pace has its own test. |
| The tests of regions | Yes. Their player now has a near source, as the rule needs, and a new test has none. |
| Three tests of kept proofs | Stricter. Each proof must be in memory, where the disk used to do. |

## After the changes to the disk

At `a731b39e`, all the situations held, and so did histories 88647, 88649 and 88650. **88648 broke 4e:** a player left without judging a bad block. That is not traced.
The new rules for scans and shares were [taken out](rules-taken-out-again.md) afterwards.
