# A cheaper seeder

> **Partly replaced.** [Shards](a-seeder-in-shards.md) have taken the place of the sending threads, and of lending links to them.

**The problem.** A studio rents 8 Tbit/s of seeders. Ours took 1.7 to 2.6 times nginx's processor time for a gigabyte, and one with 8 cores and 2,000 players stopped at 10 Gbit/s with a third of its cores idle.
The targets were nginx's cost, 0.9 of its rate on 2 cores, and 40 Gbit/s. [Performance](measurements-by-build.md#a-seeder) has what was reached.

## Results

Old (`b72c93a3`) and new ran by turns on a 32-core EPYC without GFNI. The first build had a fault that is told below. The second has its mend, and also other work on downloads, such as smaller mixes for fast links.
Its host was busier: its runs waited 3 to 11 s for cores, where the others mostly waited under 1. We do not know which of these made it slower than the first.

| | old | first build | old | second build |
| --- | --- | --- | --- | --- |
| 2 cores, 12 players: CPU-s/GB | 2.68, 2.61, 2.51 | 1.89, 1.98, 1.84 | over our limit of 30 s | over that limit, 1.96, 2.09 |
| nginx beside it | 1.31, 1.55, 1.46 | 1.49, 1.43, 1.45 | | 1.36, 1.28 |
| Gbit/s, first byte to last | 5.6, 5.7, 6.0 | 7.6, 7.4, 7.9 | | |
| nginx beside it | 9.5, 8.0, 10.0 | 9.2, 8.6, 6.7 | | |
| 8 cores, 2,000 players: Gbit/s | 10.2, 9.7, 9.5 | 20.9, 20.0, 21.2 | 9.5, 10.6, 9.2 | 14.2, 19.0, 17.2 |
| with 500 hostile | 8.3, 8.2, 7.7 | 15.2, 12.9, 13.0 | 7.0, 8.2, 7.3 | 9.8, 12.6, 11.6 |
| and a mass conviction | 6.4, 5.5, 6.4 | 8.1, 7.6, 7.2 | 3.0, 5.2, 5.1 | 7.2, 10.1, 9.5 |
| honest links lost in that | 0, 25, 0 | 190, 150, 80 | 11, 0, 0 | 0, 0, 0 |
| of 1,500, those that had the log when its 7 s ended | | | 1,486, 1,500, 1,500 | 1,500, 1,114, 0 |
| MiB, steady | about 320 | about 560 | about 320 | about 530 |

The key can come up to 5 s into that last phase, and the log takes about 3 s more. So we guessed that the phase was too short. That was wrong: three later runs with phases of 20 s all failed, for [a cause that was found later](a-seeders-lock.md).

## The profile, and what each change gains

A seeder on 2 cores of a busy Ice Lake Xeon with GFNI fed four to six players, under `perf`. The figures are each symbol's share of the run's CPU-s/GB, from one run each, so they are good to about a fifth. nginx took 1.8 there.

| cost | before | after | the change |
| --- | --- | --- | --- |
| copying the generation out of the page cache | 0.96 | 0.15 | From its fifth mix on, a generation is mapped. What is left is the first four mixes, and the mapping. |
| zeroing and copying new blocks | 0.23 | 0 | `vec![vec![0; n]; k]` copies the first vector k times. The kernel now appends to empty ones. |
| the encoding kernel | 0.62 | 0.76, then about 0.6 | It now waits for the memory that those two used to fetch. Prefetching its outputs took a batch of 32 from 0.47 to 0.36, and one of 8 from 0.70 to 0.63, measured alone. |
| copying blocks into packets | 0.26 | 0.15 | Each packet is copied just before it is sealed, into one warm buffer, with a prefetch 4 KB ahead. |
| the network's sleeping and waking | 0.29 | 0.09 | Its threads nap for up to 1 ms. The whole seeder sleeps 3 to 5 times a MB, where it slept 14 to 16. |
| the cipher, the hash, the MAC and the system's send | 1.3 | 1.2 | none |
| all | 4.2 to 4.7 | 3.25, before the last prefetch | |

**The roofline.** nginx reads, encrypts and sends. We encrypt and send too, and in place of its read we mix, check and hash. On that machine those five come to 1.8 with nothing else, which is all of nginx's cost.
So 1.0 is the limit there, and not the 0.85 that we had worked out for a newer processor. A batch of 8 reads 4 bytes for each that it makes, and one core reads 7.5 GB/s. That is 0.53 CPU-s/GB
whatever the kernel does, and a batch of one costs 4.3.

## One pacer, or one for each core

We had planned a socket and a pacer for each core. The fair share, the limit, the estimate of the uplink and the memory budget would all have needed splitting and reconciling. But the profile showed that the one pacer
was slow only because it copied payloads under its lock. It now writes headers and notes where each piece's bytes are, at about 0.15 CPU-s/GB, which is good for 50 Gbit/s. Any thread may take a turn, and then copies, seals and
sends with no lock. Linux sends on one UDP socket from many threads at once. So there is still one fair share and one limit, exactly. The other design was not built.

A link is lent to one thread at a time, since a packet that is overtaken counts as lost. Mixing stayed on the workers: a mix takes milliseconds, and a packet's note must not wait behind one.

**What went wrong.** The first build doubled the rate, and then closed 29 to 199 honest links in a mass conviction. We blamed the workers for starving the network's threads, and lowered their priority. That cut the loop's
wait for a core from 38% to 24%, and saved no link. The cause was the socket's one reader. It gave up its turn after 32 datagrams, while four senders drew more acknowledgements than that. Up to 7 MB waited in
the socket, unacknowledged blocks grew to 400 MiB, and the memory budget closed links. With other threads to do the rest, it now reads 1,024 in a turn, and under 0.4 MB waits.

## Mapping the patch

CPU-seconds to read a GiB and multiply it eight times, in pieces of 8 MiB, twice each in tmpfs and in ext4:

| way | cost |
| --- | --- |
| from the processor's cache | 0.07 to 0.09 |
| `pread` into a buffer of 256 KiB | 0.41 to 0.52 |
| a mapping for each mix | 0.41 to 0.44 |
| one mapping, whose pages are dropped after each mix | 0.40 to 0.43 |
| **a mapping that is kept** | 0.12 to 0.21, and 0.24 to 0.33 the first time |

Only a kept mapping pays, and it has three prices. The mapped cache shows in the process's resident size, as shared memory. Page tables take 2 MiB for each GiB. And a file that is cut short raises `SIGBUS`, so a handler lays
zeros over the mapping. Every mix is checked against a private MAC before it is signed, as it always was. If that fails, the mapping is dropped and an ordinary read decides. The handler belongs to the whole process, so the library leaves
it off, and the command turns it on for seeders. An origin spends its time on tags, and a player seldom mixes one generation five times.

## Missed: a waiting player

Sixty players behind an origin of 0.5 Mbit/s, with 24 links each, wake 87 to 101 times a second and use 1 to 1.5% of a busy core. The targets were 30 and 0.3%. We took timers for the cause.

| trial | wake-ups a second | verdict |
| --- | --- | --- |
| a tick of 250 ms while no block comes, and no nap when a thread has only woken itself | 77 to 96 | dropped |
| the second of those, for a player that has finished | 25, from 26 | dropped |

The cause is traffic. In the simulator such a player sends ten requests a second, of which 98 in 100 are refused, and refuses as many itself. With forecasts, statuses and acknowledgements, something comes in nearly every nap of 10 ms.
The mend is to ask less in vain. Longer naps [cost score](cpu-per-gigabyte.md#the-second-round).

## The simulator's handshake

It modelled one round trip, QUIC's flights, and repeats that cost nothing. Driving the real TLS would add over half a millisecond to each dial, and one stress launch of 38 peers made 4,600 dials.
So the caller's timing and the datagrams' lengths are now in `handshake/steps.rs`, which both use, and a test holds those lengths to the real ones. A lost datagram stays lost until the caller repeats it, and a dial to
nobody costs its five padded calls. That brought out [one late launch](bugs/a-bridge-dies-before-its-link-opens.md).
