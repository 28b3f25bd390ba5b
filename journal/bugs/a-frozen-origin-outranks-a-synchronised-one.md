# A frozen origin outranks a synchronised one

Found as new. Severity S2. Open.

**Found by.** An independent test of the latest fixes, on the real programs.

**Promises.** 5e.

**How it showed.** A player and an unsynchronised origin were frozen together for 6 s. The player was still admitted 12 s later, beside a right, synchronised origin.

**Cause.** Probably [the rule on origins that leap ahead](a-synchronised-clock-was-trusted-too-far.md): to the player, the right origin seems to have done so. The bug that it mended stopped every download, so the rule stays.

**Still open.** A player that was frozen together with an origin is not refused, though a synchronised origin is in reach. It has no expected failure yet.
