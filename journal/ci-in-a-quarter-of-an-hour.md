# CI in a quarter of an hour

## The problem

`.ci/run` took 30 to 74 minutes, so a change got one or two full runs, and gains were reverted for want of time to trace two tests. Most of that was sleep.
The 1,078 command tests lasted 14,047 s in all and used 1,199 CPU-seconds. Cargo ran sixty test programs one after another, and each lasted as long as its slowest test.
Three fault sweeps took 551 to 573 s each. Then the embedding, emulation, month and history followed in a row.

## The result

| commit | time | CPU-seconds | outcome |
| --- | --- | --- | --- |
| `3ab50bef` | 14:01 | 19,864 | One test failed, which a change of the clocks' default had broken just before. |
| `679e4b4b` | 13:09 | 17,925 | Passed. |
| `679e4b4b`, again | 11:52 | 16,155 | One test failed, for [a race of its own](#what-went-wrong). |
| `9b85134d`, with that fixed | 12:39 | 17,014 | Passed. |

The machine was a quiet virtual one with 32 cores of an AMD EPYC. Each run began with no `target`. A machine's first run also downloaded the crates and installed Debian's packages.
We did not time the old script on that machine.

The first green run went like this:

| from | to | what runs | idle |
| --- | --- | --- | --- |
| 0:00 | 2:27 | the build, clippy, packages, the other lints, and the start of the builds for Windows and ARM | under 15%, but for the last half minute |
| 2:27 | 9:30 | 3,233 tests, the month, the history, the embedding, and the rest of the emulation | none, but for the first and last minute |
| 10:00 | 13:09 | the 40 tests with real deadlines, four at a time | 90% |

The floor for this design is about 12 minutes: 17,000 CPU-seconds on 32 cores are nine, and the launches last 730 s, which is three minutes on their four places.
To go lower, the simulator or the builds must compute less, or more launches must share the machine, which changes their conditions.

## What each change gains

Figures marked * are from a machine that was busy with other builds, one run each.

| change | before | after |
| --- | --- | --- |
| Lanes in the two sweeps of `release` | 551 to 573 s each* | 69 s each* |
| Twelve lanes for `a_sealed_releases_private_base_is_never_copied` | 587 s* | 67 s* |
| Four lanes for `a_new_channel_never_gets_another_renewal_key` | 74 s* | 20 s* |
| nextest, 96 command tests at once, with only the first of those lanes | about 13 minutes, reasoned from the tests' times | 641 s*, but all except two tests had ended after about 130 s |
| One queue for all test programs | the sum of each program's slowest test | 421 s for all but the launches, beside the other stages |
| The simulated twins of the fault scenarios leave the launches' queue | 56 tests wait for the machine | 40 |
| One build with the tests' features, for the tests, the month, the history and the embedding | a second build of about 1,100 CPU-seconds, reasoned | under a second each |
| Overlapped stages | their lengths add up to 32 minutes, though each would be quicker alone | 13 |
| At most eight threads for a simulation, the longest first, and the cross builds ahead of the simulations | 14:01 and 19,864 CPU-seconds | 13:09 and 17,925 |

The last row has three changes. The limit on threads alone, for `a_salt_changes_the_run_and_replays` on sixteen busy cores:

| threads | 1 | 4 | 8 | 32 |
| --- | --- | --- | --- | --- |
| CPU-seconds* | 19.6 | 20.0 | 22.0 | 30.8 |
| seconds* | 27.6 | 22.7 | 24.1 | 21.7 |

The cross builds ended at 8:27, and not at 10:47. The limit holds only under `--all`, so a sweep of 400 seeds that runs alone still has every core.

## The developer's loop

Each edit added a public function to the crate's root. The times are of `scripts/test NAME`, on 18 busy cores, with no debug information.

| edit to | a unit test | a rule's test | a command test |
| --- | --- | --- | --- |
| `protocol` | 7.6 s | 5.9 s | 8.2 s |
| `update` | 8.6 s | | 9.8 s |
| `cli` | | | 6.1 s |

A deeper edit recompiles more. Cargo cannot select one crate's unit tests with the whole workspace's features, so a unit test's name builds those of all the libraries.

Plain `scripts/test` runs 1,687 tests. Once built, they took 98 s on two cores. A user without root or nextest built and ran them in 284 s on 18 busy cores, and five said `SKIPPED`.

## Nothing was dropped

The 3,261 tests that were listed before the change are exactly those that the two runs of nextest then reported. The three doctests run with `cargo test`, and so do the 40
tests of the embedding and of Windows: they need a registry, or share one Wine server. `scripts/break-builds` caught all 33 flaws, and its six controls held.

Four things would have been lost silently:

- Nextest hides a passing test's output, in which CI looks for `SKIPPED`. `scripts/test` reads it from the JUnit report, and fails if there is no report.
- The limit on simultaneous launches was a `static`. It stays for `cargo test`, and a nextest group repeats it across processes.
- `withdrawals.rs` ran twelve launches for each of rayon's threads, so the limit on threads would have halved it. It now counts cores.
- The lab's tests start the `patchswarm` beside the lab, and cargo does not know that. `scripts/test` builds it for them.

## What went wrong

- **Chromium complains when it has only loopback.** Its own pages log "Slow network is detected", which the dashboard's tests take for an error of our page. It is now told that the network is fast.
- **A crowded machine showed a race in a test.** `one_page_has_every_release_and_tells_of_a_channel_or_a_release_that_fails` puts an obstacle in an origin's store, for a release that no channel lists yet.
  The origin rightly clears its store of such releases, once, and sometimes did so just afterwards. The test now waits for that clearing. Twelve copies at once on a busy machine failed 8 times in 60 before, and never in 96 after.
  Other tests may hide such races. They ran at most 32 at a time before, on cores that were mostly idle.
- **We guessed that the update's crash sweeps needed lanes.** They already share their steps out with rayon; the 204 s that we had measured were on one thread.
- **`random_channels` cannot have lanes.** Each of its six histories is one chain of sixty steps, and takes 250 s. It starts early.
- **Starting the tests that wait before those that compute** left a third of the cores idle for a minute.
- **At `nice -n 19`** a simulation has a seventieth of a compiler's share, which is too little on a shared machine. With plain `nice`, no test has yet missed a timer.

## A red seed

Any change to the protocol draws every node's random choices anew, so one red seed does not say who is to blame. The simulator already had a salt, which changes only those choices.
`scripts/compare-salts` runs a launch under 32 salts on two builds, and applies Fisher's exact test. Five failures against none are the fewest that it calls a rise.

Seed 77000161, a known late expulsion, fails under 11 of 32 salts but not under salt 0. So a single salt would have called it fixed, and a harmless change has one chance in three of turning it red.
That comparison took 129 s*, of which 107 were the one build of the older commit.

For the same reason, the simulated test of an open bug now asks whether any of 16 salts shows it. A bug of that frequency escapes all sixteen about once in 850 times, and escaped the three
salts that its test had about once in four. Salt 0 is tried first, so the test costs no more while that shows the bug.

## Three runs in a row

With the ledger merged, at 2cd5c319, `.ci/run` passed three times in a row from a clean checkout, on an idle machine of 32 cores: in 13:50, 13:12 and 14:23. The tools were installed in the first run, and stayed.
Each run took about 19,000 processor-seconds, so little room is left under 15 minutes. A run of a later commit, beside other work, met [one race](a-games-life.md#a-race-that-ci-showed). With that mended, b46fb945 passed in 12:30.
