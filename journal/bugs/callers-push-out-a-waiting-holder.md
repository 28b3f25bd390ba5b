# Callers could push out the honest holder before its turn, again and again

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check on the rig, two polluters spoiled a generation, the only honest holder had dialled the player, and sixteen callers with fresh tickets came
every three intervals. The player had not finished after 1,200 intervals.

**Cause.** A holder that [waits for its turn](polluters-take-turns-at-a-refetch.md) is not closed as idle, but its place counts as idle and may go to a caller. When it got in again,
it was last in the turns.

**Fix.** Anyone can claim to be a holder, so sparing all who wait would let attackers keep every place. One is spared instead, while the download has decoded nothing for four intervals.
Each key has a number, which it keeps when we push it out or turn it away. The lowest is let in, and is safe until it has had its turn or stops offering what is missing. It then goes to the back,
as does a key that hangs up. Nobody can get ahead of an honest holder that keeps calling, and those ahead of it only get fewer.

**Test.** `callers_cannot_push_out_a_holder_that_waits_for_its_turn` in `crates/protocol/tests/rules/turns.rs`, and `crates/protocol/tests/rules/waiting_holders.rs`, where the callers
claim to be holders too and come first. In twenty such crowds, with and without keys, the player finished within 191 intervals of the holder's first call.

**Cost.** Up to 16,384 remembered keys while a download is held up. The wait is bounded, but each attacker's key that called before the honest holder may have the safe place once.
A holder is forgotten if 16,384 other keys are turned away between two of its calls.

**Independent check.** With no origin, a real player that had 44 `drip` attackers as callers finished 9 s after a seeder called. Among 44 that `stonewall` it had half of its blocks after 100 intervals in one run, and a tenth after 240 in two
on overloaded cores, where the seeder's link kept ending; the cause was not traced.

**Independent check.** In five later runs among 44 that `stonewall`, the player always finished: 8 MiB in 7 to 9 s, and 32 MiB in 70 s against 15 s with no attackers. The seeder's link never ended, so that cause is still untraced.
