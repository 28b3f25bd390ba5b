# A following server's memory grows with promotions

Found as new. Severity S3. Mended.

**Found by.** A long run of `following_servers_live_through_promotions_and_faults_and_stop_growing`.

**How it showed.** Over 309 promotions, an origin's memory rose from 47 to 73 MB, and a seeder's from 62 to 102 MB.

**Cause.** glibc keeps up to eight heaps for each core. Each release has threads of its own, which wandered over all of those and left a peak in each. `malloc_trim` did not give that back.
There is no leak: by `heaptrack`, 60 more promotions added 137 kB of live memory to an origin and 14 kB to a seeder. Most of the first is the memory of closed links, which holds 256.

**Fix.** A following server uses four heaps.

**Test.** `releases_that_come_and_go_leave_no_heaps_behind`. The long run prints these figures with `LONG_RUN_PROMOTIONS=300` and `--nocapture`. The first row is of a release build.

| MiB after 29, 155 and 309 promotions | origin | seeder |
| --- | --- | --- |
| before | 38, 50, 56 | 52, 73, 81 |
| with four heaps | 13, 15, 16 | 10, 15, 17 |

**Cost.** A following seeder's top speed is about 8% lower. That was measured by `load-seeder --players 500 --hostile 0 --patch-mib 512 --phase-s 6`, on one `quick` build with and without `MALLOC_ARENA_MAX=4`, by turns. The seeder had 8 of an EPYC's 32 cores.

| Gbit/s in the four phases | first run | second | third |
| --- | --- | --- | --- |
| no limit | 11.0, 21.0, 20.0, 18.8 | 11.1, 20.1, 19.9, 19.3 | 12.6, 20.8, 20.5, 19.4 |
| four heaps | 9.9, 19.6, 18.7, 18.0 | 11.8, 19.1, 18.4, 16.9 | 9.6, 18.9, 18.3, 17.1 |
