# What an idle peer costs

**The problem.** An idle enrolled seeder took 1.4% of a core, so 8,000 needed 110 cores, and a fleet that started beside its origin could starve it. The aim was 0.5%.
[Earlier work](less-to-do.md) had measured only bare players, which have none of the threads that `serve` and `update` add.

`bench/idle/fleet.py` now runs a store, an origin with its service, enrolled seeders and updates, and reports each thread. All runs here had two cores of a machine whose load was 400 to 2,000, so only counts and ratios mean much.

## Where the time went

A seeder with 26 links and a key every second took 1.97% of a core there, and woke 273 times a second. No function of ours took 1% of that. The cost was the wake-ups, at 50 to 150 µs each with cold caches.

| threads | per cent of a core | wake-ups a second | why |
| --- | --- | --- | --- |
| the server's and the service's | 0.60 | 127 | Each slept for 25 to 100 ms, and then looked for an order, a ledger or a stop. |
| the node | 0.62 | 42 | It reviewed every link twenty times a second, and ran every step for each status. |
| the side threads | 0.21 | 52 | They are the timer of a node that has its own thread. |
| the packet loop | 0.50 | 51 | It woke for each packet, and again for the node's answer. |

An `update` had two threads that looked every 20 ms. They were a third of a lingering player, and a quarter of one that waited for blocks.

## What we changed

1. **Threads sleep until something changes.** `Changes` blocks on any number of `Controls` and `Bell`s. A timeout of 0.5 or 1 s remains for what only time changes, such as a retry. Orders now act at once, where they waited for the next look.
2. **An enrolled seeder with a limit under 1 Gbit/s runs its node in the packet loop,** as a plain one already did.
3. **A seeder rests while no player is linked and nobody waits for a block.** It then reviews twice a second, and steps once a turn. A player's hello or any request ends that.

| side by side, 12 seeders | per cent of a core | wake-ups a second | the server's and service's threads | node, loop and side threads |
| --- | --- | --- | --- | --- |
| 8d381e4a | 1.46 | 250 | 0.46 | 0.99 |
| 1 and 2 | 0.89 | 45 | 0.13 | 0.73 |
| 1 to 3 | 0.46 | 35 | 0.10 | 0.36 |

That is one run. Its second row had more work on its side threads than usual, 0.20 against 0.04, so change 3 by itself gains between 0.2 and 0.4. Change 2 shows in the first two rows below, which are different runs.

| side by side, once each: per cent of a core; wake-ups a second; links | 8d381e4a | now | ratio |
| --- | --- | --- | --- |
| 12 seeders, a key every second | 1.46; 250; 12 | 0.46; 35; 9 | 0.31 |
| 14 with no limit | 1.57; 256; 14 | 0.77; 77; 9 | 0.49 |
| 42 seeders | 1.95; 227; 41 | 0.73; 46; 9 | 0.37 |
| the same, on a line fitted to 40 links | 2.01 | 0.93 | 0.46 |
| 14 seeders, a key every 5 s | 1.11; 216; 14 | 0.38; 36; 8 | 0.34 |
| 10 seeders with four releases | 1.88; 400; 10 | 0.71; 71; 8 | 0.38 |
| 20 updates at 0.2 Mbit/s, a key every 2 s | 1.21; 153; 19 | 0.91; 60; 19 | 0.76 |
| 25 lingering updates | 0.84; 107; 17 | 0.97; 55; 17 | 1.16 |

"Now" also has that day's budget for dials, which leaves fewer links, and a server's loop that wakes by its traffic. **So the aim is met at the links that a seeder now holds, with a limit, and not at 40 links or with no limit.**
The last row is from minutes in which the cores were starved. Its two polling threads fell from 0.23 to 0.03, and we did not trace why its loop rose. Four more runs in those minutes lost their keys or their control, and say nothing.

## What went wrong

**The first rule for resting asked only whether a block was on its way.** A seeder that has used up its allowance waits with none on its way, and so was served at the resting pace. The rules' test of an open patch caught that.

## What stands in the way

**The floor is about 0.1%.** `bench/loop/floor.c`, changed to 60 small datagrams a second and a period of 100 ms, took 0.09% on the same cores, with no cipher or signature. A seeder's loop takes four times that.

- Each link costs about 0.01% at a key a second: a status each way, and their acknowledgements. Fewer statuses would delay the finding of a dead link.
- A lone packet costs the loop two sleeps, a nap and then a wait. An idle loop wakes 20 to 30 times a second.
- A seeder with no limit pays 0.3 for its node's thread. A node cannot move between a thread and the loop while it runs.
- The service's threads for the list and the notes still looked five times a second each, for 0.07 together.
- Each further release costs about 0.03, and eight threads that sleep. Its contacts are written every 5 s, and its channel is asked for twice every 10 s.
- **A slow player's loop is no cheaper.** At 0.2 Mbit/s it wakes about 45 times a second, for 190 µs each. Of that the kernel has 20%, the standard library and the allocator 31%, the transport 19%, the node 14%, and the driver with tokio 10%. Only fewer wake-ups will lower it.

**Starting is not worth work.** A seeder or an update spends 35 to 50 ms of processor time until it has started, and holds 4 to 6 MiB of its own and 18 to 25 threads. Reading the system's root certificates is the largest part that we saw.
