# What a player asks of its disk

## Does it write everything twice?

One measurement had a player in a swarm write 1.7 to 1.9 bytes to the device for each one saved. We followed `/proc/PID/io` through two launches of 600 MiB on ext4.
Every byte is written to the cache twice, as a block and decoded. The device got 1.00 in a launch of 54 s. It got 1.06 to 1.11 in one of 95 s, and the
difference came with the sync at 60 s, which also writes the blocks that wait just then.

So we did not see 1.8 again. Anything that flushes the cache within a key interval would cause it, such as a shortage of memory or another program's syncs.
With 1 GiB of memory, a fast download of 4 GiB wrote 2.00 and read 3.82. Now that [it waits for no key](no-wait-for-a-key.md), it writes 1.05 and reads 0.94.

## Reads for uploads

A mix reads its whole generation, so eight blocks to a mix make four bytes read for each one sent. With blocks of 256 KiB, a player's 12 MiB for mixed blocks
were always full, and each link got two. Askers made no large requests either, since three quarters of their room was always in use.

These are simulated: a quarter of `launch-100`, with a patch of 3 GiB and keys every 5 s, on seed 12.

| design | bytes read for each one uploaded | score |
| --- | --- | --- |
| before | 15.7 | 1.200 |
| 20 MiB for mixed blocks, and large requests even when room is short | 7.2 | 1.196 |
| and a request waits until there is room for eight | 6.8 | 1.207 |
| **and a player's links take turns at whole batches** | 5.1 | 1.212 |
| the same with batches of 16 | 4.2 | 1.237 |
| batches of 16, turns, and 64 MiB for requests | 5.2 | 1.171 |

Batches of 16 come near the target of 4, but players wait 3% longer, and the wait matters more. The last row would raise the declared cap on unchecked data.
Keeping spare mixes for the next asker was not built: among thousands of generations, two askers seldom want the same.

Players have since got more links. With a patch of 1 GiB, whose start and end count for more, the figure then fell from 20 and 21 to 7.1 and 7.2, and
the scores went from 1.132 and 1.114 to 1.125 and 1.117. What remains is mostly requests for one or two blocks.

Our first version let any neighbour that had sent eight blocks be asked for eight while room was short. Sixteen keys that then sat on their requests made a
download take 137 s for 115. So that now takes 32 deliveries, and on two fresh seeds the figure is 8.2 and 8.6.

## The network's thread

A player's loop and its network share one thread, and the loop blocked it on the disk: for up to 100 ms for each ticket, memo and proof, and without limit to
read a proof, to look at its folder, and to hand over or take back the output. It now awaits these on another thread, so packets keep moving. The loop itself
still waits where order matters. Only `--record`, and a peer's start and end, still touch the disk on that thread.

## `cap-std`

We tried `cap-std` 4.0 in place of `files::Place`, and kept our own.

| what we need | what it does |
| --- | --- |
| Follow no link beneath the user's folder. | It follows those that stay inside. With `data` a link to `saves`, writing `data/a` overwrote `saves/a`. We would still walk each path ourselves. |
| A rename that replaces nothing. | It has none. |
| Rename a folder that is held open, as a save does. | By its source, it forbids that on Windows, where it renames and deletes by whole paths. |

`get`, `update` and the state folder now share [one layer](one-hash-and-one-layer.md#one-layer-for-files).
