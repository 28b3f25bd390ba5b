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

A player that crashed at 345 s and was back at 351 then saved at 359.4 and 360.0 s, on two more seeds. It planned anew for the 9 s that were left, and so to end only 1.2 s early.
Peers now aim at least 4.5 s early, or a third of a short time. On five fresh seeds the last save came at 356.5 to 358.0 s.

## What stands in the way

The bill is 33.4% at the median of those seeds, against a floor of 28%. The pace has little more to give. These shares are counted from the reports, and were not each removed in a run.

| | points of the bill |
| --- | --- |
| Players' uplinks carry 90.3% of their speed as blocks, where headers alone would allow 94.7%. That includes the pacer's margin, newcomers' first seconds and restarts. | about 3 |
| Attackers download, from the studio and from players | about 1.5 |
| The download ends 3 to 4 s early | about 0.7 |

`million-50th` sends 49.7%, against a floor of 42%. Attackers take 1.9 points, keeping bytes from crossing oceans costs 0.8, and ending 4 s early of 144 costs about 1.3. The rest has not been traced.
