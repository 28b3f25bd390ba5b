# Tag pages in a file

An origin [tags far ahead](tagging-far-ahead.md) so that it need not read its patch for every key. For 150 GB that held 1.5 GB of pages in a model, where the promise is 0.5 GiB in all.
No real origin of that size had ever kept up.

## The floor

150 GB is 17,900 generations, so one key's pages are 10 MB. Pages may be asked for under seven keys, which is 70 MB. All others are needed only later.
They are masked and signed, and anyone may forward them, so a disk can learn nothing from them and cannot forge one. Only their keys must stay in memory.

| design | why not |
| --- | --- |
| Fewer keys at each read | 0.5 GiB would take reads of 600 MB/s. |
| Sign a page only when it is served | It saves an eighth, and puts the signing on the loop. |
| Map a file | The loop would wait for the disk, and stamps with it. |
| A row of the file for each key | A page of the disk would be written seven times, minutes apart, and read back before each. |
| A ring for each generation | It needs 3 GB for 150 GB, and far more for a catalogue of small objects. |
| **Slots of 4 KiB, each with one generation's pages for seven keys** | Chosen. The file is as long as the most that it has held. |

All but the last were only worked out.

A slot is read back five keys ahead, and its signatures are checked. One that has rotted, or holds older pages, is tagged again before anyone asks. If a write fails, or 4,096 are outstanding, the pages stay in memory.
The file has no name, so nothing outlives the keys. A patch under about 6 GB never tags far enough ahead to have one.

For 150 GB that is 510 slots written and read each second, or 2 MB/s each way, and 3,600 signatures checked, or an eighth of a core. The index takes about 25 MB at full depth. These are worked out.

## Real runs

`load-origin --cores 22-29 --patch-mib 143051 --warm-up 18 --lighter 16 --threads 1`, once for each build. The origin had eight hyperthreads of a busy machine, and so five workers.
The patch was a sparse file in tmpfs, so its reads waited for no device. The page file was on ext4. We stopped both runs early, for want of the cores.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| own memory, MiB | 138 | 150 | 152 | 186 | 190 | 191 | 202 | 202 | 197 | 212 |
| pages answered, % | 78 | 92 | 87 | all | all | all | 99.4 | 97 | all | all |
| p99 of their wait, s | 18 | 16 | 17 | 16 | 0.05 | 0.06 | 0.05 | 15 | 6 | 0.05 |
| reads, MB/s | 2,838 | 738 | 1,144 | 864 | 795 | 1,062 | 327 | 696 | 1,017 | 357 |
| *with shallow reads:* pages answered, % | 78 | 86 | 90 | all | all | all | all | all | all | |
| p99, s | 18 | 17 | 17 | 5 | 0.05 | 0.05 | 0.05 | 0.05 | 0.05 | |
| reads, MB/s | 2,854 | 998 | 953 | 917 | 1,113 | 1,172 | 1,709 | 2,016 | 1,760 | |

Stamps' p99 stayed near 50 ms. After ten minutes the file had 418 MB, which would have been in memory before. **It had not reached its full depth of 1.6 GB,** where only the index should be larger. The old build was not run.

## The first pages are still late

If reading and hashing the patch takes `r` keys' time, and tagging it takes a share `u` of the workers, no schedule serves every page from before about `r / (1 - u)` keys.
Here `r` was about 4 and `u` about 0.7, which gives 13 keys, or a minute. The origin took four minutes, and fell behind once more.

We tried fifteen or so schedules on a copy of the model whose costs add up. These are the keys until the last missing page.

| first read; later reads; `u` | floor | today | a smaller reserve at first | two thirds of a round | slower growth | shallow reads |
| --- | --- | --- | --- | --- | --- | --- |
| 2.5; 0.6; 0.45 | 4 | 7 | 7 | 5 | 7 | 7 |
| 10; 10; 0.2 | 12 | 15 | 26 | 15 | 15 | 15 |
| 4; 1.4; 0.7 | 13 | 114 | | | | 32 |
| 4; 1; 0.8 | 20 | 260 to 300 | 520 | 445 | 120 | 117 |
| 150; 150; 0.2 | 187 | 200 | never | never | 206 | 200 |

So today's schedule is within twice the floor while tagging takes under half of the workers, and far from it beyond. A read gives a reserve beyond the next round, which lengthens the round, which asks for a larger reserve.
**Shallow reads** give only a round and a quarter while rounds are short. On the real origin that spared the second lapse, but not the first four minutes, and it was still reading 1.8 GB/s after nine.
We had judged the models by missing pages alone. It is not in the product: see the commit "Try shallow reads while an origin's workers are behind".

What stands in the way is the processor: the workers were full throughout the first three minutes. With sixteen cores, as the guide asks, `u` would be under a half. That has not been run.
