# A manual for newcomers

## The problem

At 8d381e4a, `docs/` had 129,000 words, of which about 39,000 were users' pages. A model that played a studio read about 21,000 before its first set-up, and quoted five sentences that it could not understand.
Known issues took 60% of the README. [The last attempt](a-shorter-manual.md) had cut the users' pages to 15,750 words by editing them, and they had since more than doubled.

The cause was not only length. Each feature had added its corner cases to the page where it was first described, in the code's own words. The pages taught the way with local folders first, though a store and `serve` had since made most of its steps needless.

## What we chose

We wrote the pages afresh around the store, one for each task, and put the older way on one page. For each old page we asked of each fact whether a user would act on it.

| kind of fact | where it is now |
| --- | --- |
| a step, a limit or a danger | the task's page in `docs/guide` |
| an option | `--help`, from which a test writes `docs/options.md` |
| an event, a code, a metric or a setting | `docs/reference.md` |
| a current figure | `bench/results/current.toml`, from which a script writes `docs/performance.md` |
| a comparison of builds, or the working behind a size | [measurements by build](measurements-by-build.md) and [sizing a launch](sizing-a-launch.md), whole |
| an open bug | its page, and [the index](bugs/README.md), under one of eleven families that `docs/known-issues.md` describes |
| a case that an error's message already explains, with its remedy | only that message, and the tests |

The last row is a real loss: somebody who wants to know in advance what `promote` does when a site is missing and an origin is silent must now try it, or read the code.

## Options that we weighed

| option | result |
| --- | --- |
| Edit the old pages down. | Not tried again. It gave 17% last time, and kept the order of the pages. |
| Print each command's `--help` as it is. | About 9,000 words, since five commands repeat the same 24 options. |
| Describe each option once, and name it where it recurs. | 4,300 words. We chose this. It is nearly a quarter of the users' manual, but needs no upkeep. |
| Move the corner cases into long `--help` texts. | Planned, and then dropped. The fresh task pages came to 7,500 words, well under their share, so the cases that matter went back into them, where a reader looks first. |
| Generate the page in a unit test of the command's crate. | It worked, but `scripts/test` then built every crate's unit tests, for 2.6 minutes. In the program `commands`, which a change to the command needs anyway, it costs nothing more. |
| Generate the known issues' lines from the bugs' pages. | That was the old way: 66 lines and 3,150 words, many of which made no sense without their titles. The families are written by hand, and `scripts/index-bugs` refuses an open bug that names none. |

The changelog lost its lists of fixes, which the bugs' index has, and the steps for old versions that a later one has replaced, such as those for `--web-confirms`. It went from 8,900 words to 3,400.

## What running the pages found

`manual.rs` runs the guide's commands against a folder that stands for the bucket, and `scripts/test-service` types the tutorial into one shell. We also tried the sentences that have no command.

- Adding an origin to a game with a service leaves `[service] urls` as it was, so no player asks the new origin for a ticket. No page had said so.
- We had written that a first install needs 1.05 times the game's size. It asks for twice that when the disk has room, and fits in 1.05 only when it must.
- The changelog's steps took a game of 7b128498, with two releases, a following origin and an install, through `repair` and into a store. They had not said that old launchers stop updating at the `repair`.
- The program said "least speed", "stamps" and "seal" where the new pages say minimum speed, time and encrypted. We changed the help and those messages that a new user meets.

## What is left

No person has read the manual, and the recipes for Docker, Kubernetes and systemd have never run under those. There is no systemd unit for `serve`. Some figures in `docs/performance.md` are from earlier commits, which the page names.
