# A rotten origin took so long to mend itself that polluters went unnoticed

Found as C5. Severity S2. Mended.

**Found by.** The independent review of the checker and the tests.

**How it showed.** The launch of seed 290 broke 4a under 7 of 13 random streams. One origin rots, and nine seconds later the other freezes.

**Cause.** An origin makes no tag pages for a generation that has rotted. It threw all of that generation away for one bad byte, asked only the other
origin for it, and got an ordinary share there among thirty peers.

**Fix.** If a neighbour holds the generation, it keeps the source blocks whose private tags still match, and fetches only as many as have rotted. Everyone serves an origin first. If other
origins have not mended a generation for `T`, it asks any holder. The last two were tried alone, and left 3 of 24 streams failing, since the origin's
own downlink was then the limit. Damage to a whole KiB touches every source block, and still costs the whole generation.
With all three, 32 of 32 streams hold, within 1.27 intervals. Mending still takes time: in seed 5104614 the only origin rots five times behind a
downlink of 2 Mbit/s, and takes half a minute. Meanwhile only a holder can judge a block.

**Test.** `a_rotten_origin_mends_itself_before_the_other_is_missed` in `lab/sim/tests/launches.rs`, and one for each of the three parts in
`crates/protocol/tests/rules/loaded_origin.rs`.

**Cost.** Players wait while an origin takes its blocks. An origin that asks other holders can be sent bad blocks, which it finds by the hash.

**Independent check.** A real origin was killed during the rearranging, in a full generation and in the short last one, and after it with three generations rotten.
Each time it had set the generation aside first, and after a restart it mended itself and a player saved the right patch. A file that had been edited was left alone.
Seed 5104614 keeps every promise under 16 random streams with [audits](no-deadline-without-keys.md), and `a_polluter_is_expelled_in_time_while_a_lone_origin_mends` runs four of them.
