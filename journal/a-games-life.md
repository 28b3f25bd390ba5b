# Random histories of a game's life

## The problem

[The model](the-ledger.md) checks the ledger's rules, but not the programs around them: the routine, the keeper's driver, the loader and the install. The last round's bugs lay nearly all where two features met, or in a second run after a first had failed.

## The test

`commands/life` runs the real programs on a folder store, behind a CDN that can give old files without saying so. In each of ten rounds, two studio machines run a command each, origins are killed or started, and two players update, all at once.

The model is two sets: the releases that each channel may name, and those whose withdrawal was confirmed. An update is held to what was confirmed before its round, so the test needs no order among the commands of one round. It never lets the store and an origin
both lose a change, and lets no player read a restored store directly, since no design survives those.

## What went wrong with the test itself

- **Its first 204 histories tested no withdrawal.** It gave `withdraw` an option that did not exist yet, and took the exit code 2 for a refusal. A usage error now fails the test, and the test counts confirmed stops.
- **A batch on a machine with a load of 1,400** was stopped after three minutes. In two histories the last push said `pending` with both origins up. We put that down to the load, and did not trace it. It did not recur in the batches below.
- Two machines wrote one file for a new key, and the second rightly failed.
- It took the refusal of a revoked key's channel, with exit code 3, for a fault. That refusal is rule 8. The model now allows it, only if the error names a key that a revocation may have met. An independent reading found the first form of that allowance too wide, since any key would do. It also asked that a granted key make the last push, which it now does for odd seeds.

## Results

The first two batches ran 120 histories at once on 32 cores, in a test build.

| seeds | run | failed |
| --- | --- | --- |
| from 20000, stopped to mend | under half of 2,000 | 18: 9 by the shared file, 5 by the rightful refusal, and 4 by [a bug at forks](bugs/a-fork-keeps-an-install-from-a-granted-keys-release.md) |
| 30000 to 31999, after the mends | 2,000, in six minutes | 1, by [a wrong error](bugs/a-revoked-keys-release-is-called-a-strangers.md) |
| 40000 to 40143, with the stricter test, beside a build | 144 | 2: two runs of `revoke` wrote one manifest into a folder store at once, through one draft, and one exited with 1. Such writes now take the store's lock. |

The second batch had 6,472 confirmed changes, 2,104 confirmed stops, 4,348 restores, 7,624 installs and 17,329 refused updates. In no batch was a withdrawn or replaced release installed. Updates wait only two seconds for a confirmation, which makes many of the refusals.

## A race that CI showed

Under load, `while_the_store_is_down_a_restart_confirms_and_a_reboot_waits_and_says_why` failed once in CI, and in 2 of 96 runs on four cores. `/health` still said `unsure` after the origin had confirmed an update, since it showed a copy of the keeper's status. It now asks the keeper, and the test is unchanged.
