# A mirror gives up to a generation more than the shortfall

Found as B44. Severity S3. Open.

**Family.** Bandwidth.

**Found by.** An independent tester of the mirrors.

**Promises.** M3.

**How it showed.** For a shortfall of about 13 MB, with generations of 8 MiB, a mirror gave 16.8 MB, and the save came at 36 s of 45.

**Cause.** A mirror is asked for whole generations.

**Fix.** None yet. The manifest has one hash for each generation, so less of one cannot be checked, and source blocks are interleaved, so a part cannot
complete what the swarm has brought. One generation and the swarm's 0.5 MB/s for 45 s make 30.9 MB of 33.6, so two were the least that met the deadline.

Left to try: a hash tree below the generation, with source blocks that are not interleaved.

**Test.** `no_more_is_taken_than_a_shortfall_of_one_block` in `crates/mirror/src/planner/tests.rs`, which is expected to fail.

**Cost.** None.

**Still open.** A mirror is asked for whole generations, so a player may take up to one generation more from it than it needs.
The expected failure is `no_more_is_taken_than_a_shortfall_of_one_block`.
