# One hash of a pak, one layer for files, and what holds a download

## One hash of a rewritten pak

A hotfix of one byte read its pak twice, since our own writes hide anybody else's from the file's times. In the test that counts the reads, it is now 1.07 times.

| option | verdict |
| --- | --- |
| hash only afterwards | A rewrite could begin on a rotten or edited pak, and then need the network. |
| watch for writes, and excuse our own | Another program's write during one of ours would be excused too. |
| hold a lease throughout | It would hold up a virus scanner for 45 s. |
| **write through one handle, watch for other writers' closes, and ask for a lease at the end** | Another writer has either closed the pak or has it open. Its length is checked before each write, since cutting it needs no handle. |

The first hash now comes from the disk and not the cache. The pieces that stay are then as sure as the files that stay: rot on the device during the rewrite is seen in neither.
After a crash, a pause or any doubt, and on other systems than Linux, the pak is hashed again.

## One layer for files

Downloads and installs each had a draft and rename, a bulk sync, and lists of the errors that mean a bad sector or a held file. The lists had drifted: only installs knew a failed checksum
of the disk's, and only downloads a missing sector. `runtime::files` now has each once. An install's syncs so came to wait for the disk eight at a time.
The notes keep their formats, and their own rules for which copy wins. Installs also keep their own loop for retrying a read.

## Many files

At `ac2cdf52`, on a busy machine, replacing 3,000 files took 1.1 s of user time and 1.5 of the system's, and 30,000 took 9.8 and 12.0. Rewriting those in place took 11.9 and 12.0.
That profile showed nothing that grows with the square. Its largest part in our own code, at least 6%, was folding paths through the Unicode tables, which ASCII paths now skip.
The step from 10,000 to 100,000 files, which took 14 times as long, was not measured again.

## What holds one download

These are single runs of 4 GiB on ext4, on a quiet 32-core EPYC. The rival had 389 to 470 MB/s.

| trial | MB/s | what it showed |
| --- | --- | --- |
| `ac2cdf52` | 882, 888; later 993 | The seeder's network threads add up to 105% of a core, since a link is lent to one at a time. The player's is at 70%. |
| no clock arithmetic for a bucket with no debt | 960 | That was an eighth of the player's network thread. It is kept, and is in all the rows below. |
| eight writers for four | 948 | They queue for the file's lock. |
| asking for the cache's pages before that lock | 879 | The player's CPU rose from 3.8 to 5.7 s/GB. |
| three seeders | 1,087 | 1,500 once under way, with the player's thread at 94%. |
| sealing a lone link's packets on a second thread | 1,022, 1,117, 974 | Beside the 993, that is 2.21 times the rival for 2.19. "Seal a lone fast link's packets on a second thread" was reverted. |

We expected a third more from the last, and have not found why it gave none. In tmpfs, a quarter of a 4 GiB download is spent reserving the file.

## Reads for uploads

This is a quarter of `launch-100` with a patch of 1 GiB and keys every 5 s, simulated on seed 12. None of the trials was kept.

| trial | bytes read for each one uploaded | score |
| --- | --- | --- |
| `ac2cdf52` | 9.37 | 1.125 |
| round a request up to its generation's end, and prefer generations that take a whole batch | 9.09 | 1.127 |
| and trust a neighbour with eight blocks after 8 deliveries, not 32 | 8.47 | 1.126 |
| or batches of 16 | 8.67 | 1.148 |

We had blamed the ends of generations, but they cost only 0.5. Small requests to neighbours that have delivered under 32 blocks cost 3.6, and those to neighbours too slow to send eight in time cost 2.9.
Those two rules keep stallers from holding the room and slow senders from holding up the end.
