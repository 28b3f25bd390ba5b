# A volume that dropped out for a moment made an origin overwrite its sound file

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the swarm's promises.

**How it showed.** Reads of a lone origin's file failed with EIO for 0.2 to 3 s. It took those generations for rotten, and wrote the few blocks that
the players had of them over its only copy. Nobody ever finished, in 7 runs of 7. If the fault lasted, what it set aside was noise too.

**Cause.** [A sector that cannot be read](rot-needed-a-manual-step.md) counted as bad after three tries with no pause. And a source never read a
damaged generation again, but took blocks for it from anyone.

**Fix.** The first sector to count as bad must fail for 10 s, and each must fail again after another part of the patch has been read past the cache.
If nothing can be read, the volume is gone, and after those 10 s the peer exits with 1, having changed nothing. And a source asks for a
damaged generation only those who have it whole, and reads it again once an interval until one of them has delivered a block. A claim alone changes
nothing. The same holds for damage that a small patch shows at a start. An origin still [keeps the sound blocks](rotten-origin-mends-slowly.md) at once, but
an unreadable sector leaves none, so that writes nothing.

**Test.** `a_volume_that_drops_out_is_waited_for_and_never_taken_for_damage` and `an_outage_is_waited_for_though_a_hole_can_be_read` in
`crates/runtime/src/patch/sectors.rs`, `a_volume_that_drops_out_for_a_moment_is_not_taken_for_damage` in `crates/cli/tests/commands/get_faults.rs`,
and `a_source_writes_nothing_over_what_nobody_has_whole_and_reads_it_again` in `crates/protocol/tests/rules/lingering.rs`. Each fails without its part
of the fix. Beside the last, `it_reads_it_again_though_a_neighbour_claimed_to_have_it_for_a_moment`, `and_while_that_neighbour_is_asked_for_it_and_sends_nothing`
and `and_if_the_outage_was_there_at_its_start` were run without the last fix, and failed.

**Cost.** A run's first bad sector holds up a worker for 10 s, and so can delay a stop or a verdict by that much. A small patch on a disk that is bad
throughout gives an error, and is not fetched again. A source no longer pieces a generation together from neighbours who each have only a part; one of
them must finish it first. While it waits for a first block it hashes up to 20 damaged generations in an interval.
Real rot is mended a round trip later from neighbours who have only a part. At first they stayed unasked even after that, and in the random launch of seed 236, where every seeder
rots at once, an expulsion took 2.05 intervals. With `once_a_holder_has_delivered_those_who_have_a_part_are_asked_at_once` it takes 1.93; before the fix it took 1.70.

**Independent check.** An independent tester broke the first fix, which trusted one probe at once, with real outages of a loop device: a hole, a
mapped page or the near part of a volume could still be read. The wait and the second reading were added for that. A bad stretch of 3 MiB had also
passed for an outage, so more places are probed: `a_long_stretch_of_bad_sectors_is_no_outage`.
An independent tester reran the first cases, and cut off a real block device for 5 s: nothing was overwritten, and after 13 s of failed reads the
origin exited with 1 and its file intact. But the outage still passed for rot if part of the file was mapped (3 of 3), if it had holes (2 of 4) or if
only part of the volume was out (1 of 3), and a bad stretch of 3 MiB in 20 was no longer mended.
What that tester found was mended afterwards.
Another found the lone origin mended, but not an origin and a seeder that had the same outage for 15 s: each took the other's word, and nobody finished in 7 runs of 12.
That tester also saw that what had waited for a generation did not go on once it read again. It does now:
`a_suspect_that_waited_for_a_damaged_generation_is_judged_once_that_reads_again`.
An independent tester cut off a real block device for 5 s and for 14 s, with holes, mapped pages and part of the volume: nothing was overwritten in
seven runs, and bad stretches of up to 3 MiB were mended. In 36 launches with real rot all players finished once a sound copy was put back or came
online.
That left a source that never read again once a neighbour had claimed the generation for a moment, which the last fix mends: with that tester's script all
players then finished in 12 runs of 12, and nothing was overwritten.
An independent tester reran the outage beside a seeder, beside a withholder and alone: all players finished and nothing was overwritten (4 runs).
Three sources that had each rotted in two thirds of their generations mended each other as fast as before, also across a restart and beside attackers
(4 runs).
The script that showed the last fault passes in four forms, with nothing overwritten. In 49 launches with real rot (crossed, total, at a start, with a
late holder or a mirror, and with kills) and 16 with outages or bad sectors all players finished; where compared, repairs took about as long as before
the fix.

**The last fix.** Blocks were still written at once, so a neighbour that sent a few and no more cost 131,072 sound bytes of an only copy. A repair is now
[gathered in the state folder](../repairs-in-a-spool.md), and the copy is read again even after a block has come. The test is
`an_outage_of_the_only_copy_costs_nothing_though_a_neighbour_has_sent_one_block_and_gone` in `crates/cli/tests/commands/repairs.rs`.
