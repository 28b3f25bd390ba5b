# Players first, and a pace

This replaces the pace of [When to turn to a web mirror](web-mirrors.md). [A later entry](meeting-a-deadline.md) changes when its schedule ends.

## The problem

In `tail`, players' uplinks could carry everything, and the studio still sent half of the bytes. A seeder was one more neighbour, and the quickest.
The floor is near 0: the line must idle for the half second that it takes to find players, or a source must fill it.

All figures are simulated unless they say otherwise. Shares and medians are those after `warm_up_s`, from `patchswarm-lab sim scenarios/tail.toml`.
They were taken before near neighbours were preferred and the shares of uplinks were retuned. With those changes, seed 8 gave 22.1% and 13.1 s, and `tail-paced` gave 2.6%.

## The default

The aim was a rule with no figure for the studio to choose. It became a least rate like any other: 98% of what the downlink has carried.

| `tail` | studio's share | median, s | elsewhere |
| --- | --- | --- | --- |
| before, three seeds | 50.9, 49.6, 50.0% | 12.3 | |
| sources only keep 95% of the line, while players have up to 3 takers | 36.7% | 13.2 | |
| and the player links to 18 players | 28.1% | 12.7 | |
| up to 5 takers | 16.9% | 13.1 | `real-mini` scores 1.235, 1.225, 1.184, against 1.194, 1.192, 1.177 |
| lost: any number of takers | 17.3% | 13.1 | `home-networks`' p99 is 49 s, against 44 to 45 |
| lost: no source in the first 1.5 s | 12.9% | 13.4 | Every small patch would pay that time |
| 98% of the line, with trials of the sources | 21.9, 22.6% | 12.9 | |
| sources may owe four times the shortfall | 23.8, 26.9% | 12.9 | |
| **chosen:** also 0.5 s of slack and 20 players; seeds 4 to 7 | 20.2, 22.7, 19.6, 19.9% | 12.9 | below |

About half of what is left comes in each player's first two seconds, before it knows its line.

| score | before | after |
| --- | --- | --- |
| `launch-100` | 1.159, 1.156 | 1.145, 1.159 |
| `home-networks` | 1.579, 1.690 | 1.642, 1.583; its p99 wait is 2 s longer |
| `lone` | 1.224 | 1.224 |
| believable 420700, 420703, 420705, 420707 | 1.434, 1.405, 1.334, 1.233 | 1.427, 1.419, 1.319, 1.235 |
| `kestrel-real`, before the last tuning | 1.186, 1.199 | 1.211, 1.194; the same p99 wait |
| `slow-last`, an earlier tuning | 1.690 | 1.715; the same p99 wait |
| `uneven-lines`, at 95% of the line | 1.520, 1.512, 1.557 | 1.470, 1.464, 1.602 |

In those launches the default saves nothing either: the believable ones take 71 to 84% from the studio, as before.

## Attacks

- A neighbour that makes the downlink seem full at a trickle would set the rate to keep. So sources get a trial now and then. A trial of one second was too short for credit to grow, so it goes on while the rate rises.
- Twelve withholders who trickle cost a player 1.3 s of 16.5. The first guess was the endgame, and mending that changed nothing. A trace showed that sources may owe only the shortfall,
  and that a block takes over a second through a full downlink, so the download had to fall that far behind. Letting them owe more cut the loss to 0.8 s, and the larger slack took it back to 1.3 s.
  The debt is kept across trials, so that this is not paid again every 20 s.

## The pace

| | studio's share | median, s |
| --- | --- | --- |
| `tail-paced`, at 95% of the line and 3 takers, with a schedule that starts at once | 6.8% | 14.2 |
| `tail-paced`, with one that starts after 1 s; four seeds | 2.4, 2.8, 3.0, 2.7% | 19 to 20 |
| `tail-mirror`, before | 12.5, 13.3, 11.5% | 13.2 |
| `tail-mirror`, with the origin paced too | 4.3% | 14.7 |
| `real-mini` with `due_s = 185`, all players | 38%, against 53% | 161, against 111; the last saves at 179 s |

`tail`'s slow lines need 41 s, so they are always behind a goal of 40. The default rule therefore holds under a pace too, and costs them about a second.
`real-mini`'s floor is about 36%, by its players' uplinks. Scaling stated waits to the common deadline gained one point there.

A player that no player serves is not paced. Pacing it would save nothing, and a launcher's `--deadline 10m` would turn a lone download of seconds into ten minutes.
On `real-mini` that rule costs nothing: 38% either way.

## Real processes

`tail-short` with `--net kernel` on 32 idle cores, seeds 71 to 73, old and new by turns. This was the row "98% of the line". Every promise held.

| | studio's share | median, s |
| --- | --- | --- |
| before | 50.9, 47.8, 48.5% | 12.3, 12.3, 12.5 |
| players first | 19.1, 19.9, 20.4% | 12.8, 12.9, 12.9 |
| `goal_s = 40` for the latecomers | 3.0, 2.9, 3.2% | 18.6, 17.5, 19.7 |
