# Installing at the speed of the disk

A review of the data path found that an install took 2.6 times as long as `curl | zstd`, and moved 6.7 bytes on the device for each one installed when the cache was small.
A hotfix of one line read the game twice, and a first install needed up to two games of disk. [Performance](measurements-by-build.md#installing) has today's figures.

## The roofline

With a payload of 0.6 games, the device must take the payload and the game, and give the game back once for the last hash: 2.6 bytes. We measure 2.68.
In time, the last hash cannot begin before the last byte, and takes 0.95 s for 3 GiB. The line needs about 1.9 s. That is 0.4 of the rival's 7 s, and we are at 0.66.
Applying now ends within 0.05 s of the download, so what is left is the download's own 3.5 to 4.1 s, on four cores that the player keeps three quarters busy.

## What each change gains

The figures are the phases of the same runs, before and after. The download got faster between those builds too, by changes that are not described here.

| change | gain | cost |
| --- | --- | --- |
| Steps run on up to eight threads, and use their buffers again. | Applying after the download fell from 0.8 to 6.4 s to under 0.05 s. | Up to 96 MiB. The bound follows the download's rate, so a home line gets 12 MiB, or one step. |
| Write-back starts with each step. | The last hash and the sync fell from 1.8 to 2.1 s to 0.95 s. | None seen. |
| The plan comes from the record. | A hotfix's first check fell from 1.3 s to 0.01 s, which is one reading of the game. | Rot that keeps a file's time shows only after the download, and costs a second plan. |
| A watch stands in for the hash after the renames. | One reading of all new files, and 0.3 s when they are cached. | Only on Linux, and for the 2,048 largest files. |
| An applied object is left out of the download's last hash. | One reading of the payload. | None: the game is hashed instead. |
| A barely changed pak is rewritten in place from 256 MiB. | The bound was 512 pieces, which is 2 GiB in a large game. A hotfix to a 512 MiB pak wrote all of it. | The game cannot be played while that pak is hashed. |
| `--quick` | 1.75 s to 0.55 s here. On a slow disk it saves the whole reading. | It does not see rot. |
| Objects are deleted once applied, if the disk is short. | The game and four objects are enough. | They are not shared, so this is the last resort. |

## What we weighed and left

- **Reading new files back during the download.** It could hide the last 0.95 s. But generations come in random order, so a large pak is finished only at the end. And on a slow line the hash would be
  hours old at the commit, which promise 1d forbids.
- **No hash after the renames, and no watch.** A rename moves the change time, so a write just before it that puts the modification time back would go unseen. A test shows that. Only `--quick` accepts it.
- **A lease in place of the watch.** It would hold up a virus scanner's write for 45 s, and not only report it. On Windows, a handle that shares no writing should do the same job. That is not built.
- **Hashing a rewritten pak only once.** Without the first hash, a rewrite could begin on a rotten pak, and then need the network. Without the second, a write to it during the rewrite would go unseen. [A guard now sees that](one-hash-and-one-layer.md).

## Many files

Rewriting 100,000 files of 8 KiB in place takes 42 s of user time, and 10,000 take 3.0 s, on a busy machine. That is 14 times, where the review found 23. The search of a list that it named had gone
already. The largest part of the profile is now comparing paths in sorted sets. That run took 289 MiB.

## Rust and C

The command and the two example launchers installed 512 MiB by turns, four times each, in the dev profile on a very busy machine. The game was ready after 4.8 to 9.7 s with the command,
5.6 to 7.7 s from Rust, and 5.4 to 8.8 s from C. That rules out a large difference, and no more. No game larger than 3 GiB has been timed.

## Faults

`tools/each-call/run --every 40` broke none of 3,738 trials of `update` and none of 1,442 of `install`, which runs on threads and deletes its objects. 24 and 18 of them never came to their call.
`quick-update` ran with power cuts only, and broke none of 740. The two updates ran before releases were made of objects.

## Wrong guesses

- We expected a hotfix to any large pak to be written in place. The first benchmark wrote a third of the game, and so showed the bound of 512 pieces.
- The first update that deleted its objects never ended: the download's save waited for a size that counted the deleted ones. Each half had its own test, and only a test of the whole command showed it.
- A program's mode was set after its hash, which moved its change time and had it hashed again. It is now set first.
