# Who is served next

> **Partly replaced.** The rule stands, but [Equal waits, leeches and fast uplinks](equal-waits.md) changed its curve and its range.

## The problem

The score is the slowest 1%. In `launch-100` a slow player needs its downlink full from its first
second to its last, which is more than an equal share of its neighbours' uplinks.

## The options

All are in commit ea3fcaa, behind `PATCHSWARM_TRIAL_*` variables:

```sh
PATCHSWARM_TRIAL_URGENCY_POWER=0 patchswarm-lab sim scenarios/launch-100.toml --seed 2 --report r.json
```

Simulated scores, seeds 2 and 3:

| a neighbour's share follows | variable | `launch-100` | `ten-colluders` | `kestrel-200` |
| --- | --- | --- | --- | --- |
| nothing: equal shares | `URGENCY_POWER=0` | 1.44, 1.36 | 1.22, 1.23 | 1.48, 1.44 |
| what it has uploaded to us | `RECIPROCATE=1` | 1.17, 1.20 | 1.18, 1.18 | 1.47, 1.43 |
| how far behind it is, at its average rate | `SPEED_UP=1` | 1.18, 1.17 | 1.18, 1.17 | 1.47, 1.46 |
| **the same, favouring early arrivals** | | **1.15, 1.14** | **1.18, 1.17** | **1.39, 1.38** |

Equal shares give the best *median* (38.1 s against 39.2 in `launch-100`, 37.7 against 40.3 in
`ten-colluders`). The typical player pays about a second or two for the slowest one's eleven.

The reciprocating row is flattered: a peer that has been given nothing, as every seeder has, falls
back on the last row's rule, and seeders are a third of the supply.

## Why early arrivals

We first evened out `waited / share done`, and expected that to be the ideal. In `kestrel-200` nearly
everyone then saved between 114 and 138 s, though arrivals span 45 s: the last had the seeders to
themselves at the end, and waited far less than the first. The bound assumes that everyone waits equally long. So a peer now expects the
rest of its download to come four times as fast as the start did, but never faster than its downlink
has shown. That last clause keeps slow players at the front from the start.

## Wrong guesses

- **A steep rule.** A share that grew with the 32nd power of the lag overshot, since the lag is
  reported only once an interval. The 12th power scored 1.179 against 1.201 on `launch-100`.
- **A wide range.** Shares from 1/8 to 8 did no better than 1/4 to 4 (`kestrel-200`'s twin with simpler
  attackers: 1.341 and 1.337), and the expected wait is a peer's own word. In a random launch four liars
  took three quarters of a lone relay's uplink. With 1/4 to 4 a liar gets at most four ordinary shares.

## Leeches

Five flooders that claim the longest wait and take all they can raised a simulated 192 MiB `launch-100` from 1.17 to 1.46. We
considered ignoring absurd claims, and giving turns only to peers that show progress or give blocks back. Each would beat our
own flooder, and none an attacker that claims a little less, invents its progress or uploads one block in sixteen. None was built then.
[Later we built two of them](equal-waits.md), since they more than halve the harm of one that only lies with care, and changed the curve and the range above.
