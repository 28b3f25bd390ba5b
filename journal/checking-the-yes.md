# Checking the yes on real processes

Withdrawals, repairs, installs and the handshake were redesigned, so [the check of every promise](checking-every-promise.md) was widened and run again, by a tester who wrote none of that code.
**No run showed lost data or a wrong answer. Both sets of ten runs filled their cores and broke deadlines, so they do not show that the deadlines hold.**

## What a history now adds

No rule was dropped, and no limit changed. One rule was narrowed as the design asks: an update that has said `unconfirmed` and reaches no origin is not counted as stalled.

- Five players download behind a cut, from mirrors that answer for the statement with a 404, a 403, a portal or a cut file. They are stopped at the end of the download, and go on after the withdrawal:
  from a pause, cut off with an old copy of the yes, beside a wiped origin while the others are paused, with only seeders up, and with only a mirror that has the withdrawal.
- In most histories an origin is down or paused for the first `withdraw`.
- Each source's copy is read every few seconds and at each exit. Only bytes that the recorder has rotted may differ.

The first judge took the phase `committing` for the first change, and found five false breaches in 88000: that phase begins before the question. It now goes by the disk.
The first recorder also copied the public folder after `withdraw` had written to it, which told a wiped origin. It now keeps a copy from the start.

The judge can fail. With the programs of `1607d67b`, seed 88012 broke 8a five times (and X9 twice). Of 34 alterations of 88000, `--tamper` caught 31, the four new ones among them.
The other three alter wrong clocks and failed calls, and that short history had no refusal and no such exit.

## The runs

All used the dev profile. The ten ran side by side at `4d73b00e`, on 22 cores that were 97% busy, beside builds and simulations. The host took 20 to 50% of the machine, and the load rose from 70 to 500.
They judged 262 saves and commits, and computed 245,521 blocks again. Of the 50 players who were held back, 43 ended with 11. The other seven were a `get` that could reach nobody who knew, and saved.

| seed | launch | the recorder's lag, s | slowest expulsion, T (with an origin, in all) | broken |
| --- | --- | --- | --- | --- |
| 88101 | file | 3.20 | 6.78, 8.97 | 3b 4a 4c 5c 5e E2 E4 N1 O6 |
| 88102 | release | 7.15 | 5.2, 7.99 | 3b 4a 4c 5a E2 E4 O1 O6 X9 |
| 88103 | folder | 3.48 | 9.54, 12.75 | 4a 4c 5e 5g E2 E4 O1 O6 X9 |
| 88104 | open file | 3.65 | 8.62, 8.67 | 3b 4a 4c 5a 5e E2 E4 O1 O6 X12 X9 |
| 88105 | release | 2.70 | 8.17, 11.17 | 3b 4a 4c 5e E2 E4 O6 |
| 88106 | folder | 6.45 | 5.28, 8.49 | 4a 4c 5e 5f E2 E4 N1 O1 O6 X9 |
| 88107 | file | 1.57 | 11.15, 11.15 | 3b 4a 4c 5d E2 M2 O1 O6 |
| 88108 | open release | 4.89 | 5.88, 14.05 | 3b 4a 4c 5e E2 O1 O6 X9 |
| 88109 | folder | 5.60 | 6.06, 7.56 | 3b 4a 4c 5a 5e 5f E2 O1 O6 X9 |
| 88110 | file | 4.11 | 5.47, 8.67 | 4a 4c 5a 5d 5e E2 M2 N1 |

- The rows 3b, 4a, 4c, 5a, 5c, 5e, 5g, E2, M2, N1, O1, O6 and X9 have deadlines. Starvation is the likely cause, but was not proved for each.
- **E4.** In 88102 a seeder said `other_patch` just as its origin stopped, because a stopping origin answered as a stranger. It now answers nothing. Several also said `udp_blocked` with no such block, as starved peers may.
- **5f** was broken after an origin's clock had been wrong, as in earlier checks.
- **5d and X12.** Three paused peers ended by SIGHUP, which the kernel sends to a process group that is orphaned while a member is stopped. The recorder now has a session of its own.

Earlier runs had three cores, 95 to 98% busy with other work, at a load of 37 to 118:

| seed | build | faults for | broken |
| --- | --- | --- | --- |
| 88000 | `f454b6d4` | 20 s | none |
| 88001 | `f454b6d4` | 20 s | 4a, at 2.08T |
| 88003 | `f454b6d4` | 120 s | 4a, 4c, X9. With no origin in reach, one player took 6.35T though it wrote its samples on time. That was not traced |
| 88006 | `f454b6d4` | 120 s | 4a, 4c, E2. 4b: a restarted origin let a suspension lapse beside one with the proof. 4e: two finished updates left without judging a flooder's block, which they seem not to have asked for |
| 88009, by `scripts/test-history` | `78d96caa` | 30 s | none that it counts; 4a, 4c, E2, N1 and X9 otherwise |

88111 ran alone on three cores, at a load that fell from 116 to 61. Its slowest expulsion took 1.72T. It broke 4e, as 88006 did, and E2: there was no `progress` for just over 3 s around `withdrawn`. Neither is mended.

**The situations** ran at `fd9af701`, and none broke a promise. Two could not be set up, and held once they were fitted: callers that never read now use a tunnel, and a `withdraw` beside an origin that never ran must end with 7.

**Not run:** `repeat`, a crowd, and K5.

## After the last fix

Ten more ran at `26b31313`, in the dev profile, five at a time on 16 cores, beside the tests. None lost data, gave a wrong answer, passed a bad block or expelled an honest peer. Nine broke another row.

| seed | slowest expulsion, T (with an origin, in all) | broken | cores busy at the time |
| --- | --- | --- | --- |
| 88201 | 1.3, 1.3 | O1: two players said `stalled`. The one that we read had no peer and was waiting for a yes, [so it reported no progress](bugs/no-progress-between-an-updates-downloads.md) | 89% |
| 88202 | 1.55, 2.15 | 4c | 85% |
| 88203 | 2.12, 3.36 | 4c | 90% |
| 88204 | 1.5, 1.5 | 5f, after an origin's clock had been wrong | 91% |
| 88205 | 1.97, 1.97 | none | |
| 88206 | 2.35, 2.69 | 4a, 4c | 99% |
| 88207 | 1.32, 1.32 | 5f, likewise. E2, by 0.1 s | 19% or less |
| 88208 | 4.65, 5.0 | 4a, 4c, M2 | 99% |
| 88209 | 2.83, 2.83 | 4c | 99% |
| 88210 | 2.14, 2.16 | 4a | given as 0% |

Three more ran on the same code with `--profile quick`, side by side on 16 cores. 88301 and 88303 broke nothing, with slowest expulsions of 1.89T and 1.04T. 88302 broke 4c once, at 2.05T, with no origin in reach and the cores half busy.

The late expulsions were not traced. Eight histories of `1607d67b`'s release build had none. The load and the slower build explain much of the difference, but a part may come from the changes, such as a dial's second round trip.
