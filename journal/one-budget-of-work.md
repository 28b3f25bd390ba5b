# One budget of work

## The problem

With every origin down, no key judges a block, so players put their blocks to holders as audits. To answer one, a holder reads, hashes and mixes a whole generation.
A seeder allowed itself 512 MiB a second of that, whatever its machine could afford, and ahead of its uploads. Seeders with little processor time to spare fell from 18 MB/s to under 10,
just when the swarm had only them. Late tag pages and late checks bring audits in the same way, so any trouble made more work.

## The test

Real processes on loopback, in `quick` builds: two origins of 20 Mbit/s, four seeders of 40, and 25 players who fetch 96 MiB, with a key every 5 s. A cgroup holds the four seeders to 0.45 cores
together, of which they need 0.25 to 0.3. Both origins are killed at 15 s. The machine was shared, so processor times vary by a fifth from run to run.

## The rule

A job's price is the time from when the node gives it out until the node has its outcome. That needs nothing of a driver, so the simulator runs the same rule, and it
includes the wait for a worker, for the disk and for a core. Jobs that make or answer audits may be unfinished for an eighth of the time. A player makes no audit while a check of its own is unfinished.
An origin's tags go ahead of its mixes. The two fixed rates and the least size of a read are gone.

| seeders' MB/s | before the outage | 20 to 30 s | 25 to 49 s | their cores |
| --- | --- | --- | --- | --- |
| fixed rate, seed 1 | 18 | 11.0 | 9.3 | 0.45, all that they have |
| share of time, seed 1, two runs | 18 | 18.3, 18.7 | 12.9, 13.4 | 0.33 to 0.41 |
| share of time, seed 2 | 18.5 | 18.4 | 16.0 | 0.35 to 0.41 |
| share of time, seed 3 | 18.4 | 18.5 | 13.0 | 0.35 to 0.41 |

From 30 s on the fast players have finished and the others' downlinks are full, so the seeders are asked for less. That, and not audits, is what lowers the third column now.

## What it costs in expulsions

Simulated: four seeders, 30 players, a key every 5 s, and four forgers who turn while both origins are down, so that only audits catch them.

| | fixed rate | share of time |
| --- | --- | --- |
| seeders with time to spare: the slowest expulsion, two seeds | 0.85, 0.75 s | 0.85, 0.95 s |
| seeders with 0.02 cores each: from the bad block to the last player, one seed | 1.05 s | 1.49 s |
| the same: what the studio has sent by 38 s, of all that players need | 19.4% | 22.0% |

Those starved seeders had themselves expelled nobody 15 s later, under either rule. The budget covers jobs, and not the packets and inputs that bring audits.
At 0.005 cores they sent no more under the new rule than under the old. No expulsion was timed on real processes with every origin down.

## What we did not build

- **Audits strictly behind blocks in the workers' queue.** A new origin tags for minutes, and a seeder that is short of cores always has a mix waiting, so audits would never run, just when they are the only justice.
  `a_new_origin_that_is_behind_with_its_pages_still_convicts_a_polluter_in_time` needs them ahead. A share is both a ceiling and a floor.
- **A lower fixed rate.** A review's trial of 8 MiB a second gave 13.8 MB/s. It would be one read a second of a real generation, on an idle server too.
- **The thread's processor time as the price.** It misses the disk, and a cgroup's limit.

## What is left

- The debt is forgiven beyond one interval, so that a pause of the process cannot end audits for long. A machine on which one job takes over an eighth of an interval therefore spends more than its share.
- **Audits can still fill a slow origin's line.** In random launch 96004152, an origin of 2.9 Mbit/s has keys every 0.6 s. Its pages are late, 37 players each send over 100 audits a second, and a third of those cross its relay.
  None had saved after 60 s. Now no audit goes through a relay while an origin can be asked, and all 37 save, but only after about 170 s, and the launch still breaks promises.
