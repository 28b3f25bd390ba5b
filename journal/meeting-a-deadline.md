# Meeting a signed deadline, and no sooner

This changes the pace of [Players first, and a pace](the-bill.md). Figures are simulated, from `kestrel-20th-due`, whose deadline is 360 s.

## The problem

On seed 7 the last player saved at 366 s, while 55 of the 61 had saved by about 347. So the pace was both late and early: every second by which the rest are early costs 0.2 points of the bill.

The late one had 75 Mbit/s and came at 90 s, so it needed 60 on average, of the 66 that it could get. For 165 s it took 34 to 63, while the seeders had room.
A download may start slowly as far as nine tenths of its best rate could make up. That rate was the best second's, and blocks that share a line end in bursts. So it counted on more than its line carries.

**Wrong guess:** we first suspected the players that leave once they have saved. The late player's line was full from 270 s on, long before anybody left.

## What we changed

Seed 7, one run each, on a later build than the first miss.

| | last save, s | the studio's share |
| --- | --- | --- |
| before | 355.3 | 35.1% |
| only: never leave more than nine tenths of the line's measured speed could bring | 351.3 | 35.1% |
| only: aim 4.6 s early, not 17 | **362.3** | 32.8% |
| both | 357.8 | 32.9% |

The 17 s were 2.5% of the time, 1 s for the save, 2 s for hashing at an assumed speed, and 5 s of lead over mirrors that this launch does not have. Now they are 1% or 3 s,
the same 1 s, [the hashing that will really be left](after-the-last-byte.md), and the lead only if there are mirrors. Most players save 1 to 2 s after the schedule's end.

## What stands in the way

The last to save is a player that crashes at 345 s and is back at 351. It takes 3 s to find its senders again, and then fills its line.
Players' uplinks are full from their first seconds to the end, so the pace itself has only its last 3 or 4 s to give.
