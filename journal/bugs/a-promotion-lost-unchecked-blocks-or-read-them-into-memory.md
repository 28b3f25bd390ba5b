# A promotion deleted unchecked blocks before their verdict, or read them all into memory

Found as new. Severity S2. Mended.

**Found by.** The independent test of a game's swarm.

**How it showed.** After a promotion in mid-download a player dropped 2,900 blocks as rotted, and a polluter among their senders went free. With larger objects its memory rose from 18 to 208 MiB. After a rollback some of those blocks stayed there for good, and counted as progress.

**Cause.** The node read the blocks of objects that it no longer wanted into memory, all at once. The installer had by then deleted their files, so only those with open handles could be read.

**Fix.** The blocks stay in their slots, and are judged there (`inventory/retired.rs`). The installer asks the node which files those are, and spares them. The node holds a withdrawn release until its blocks are judged. [The decision](../evidence-across-releases.md) has the other options.

**Test.** `a_promotion_costs_no_block_its_verdict` in `crates/cli/tests/commands/mid_launch.rs`, and `crates/protocol/tests/rules/game_swarm/promotions.rs`.

**Cost.** Up to 256 unfinished objects of the old release stay on the disk until the new download is cleared away. That happens only where the update fits beside them.
