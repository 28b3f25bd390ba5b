# The seeds that failed after the tripwires

Fail-only keys, tagging ahead, the true handshake, short ids, hash shortcuts and more links each reshuffled every simulated launch. At `c52e4144` the 400 random launches
held, and seven tests were red. No seed was dropped, and no test that must pass has another limit, scenario or generator.

A stream is the same scenario under another seed: `patchswarm-lab sim FILE --stress --seed N`. We took the seeds that follow the drawn one.

| seed | promise | cause | mend |
| --- | --- | --- | --- |
| 181 with withdrawals | 8c | The checker took a tie for "after" | It uses the order of the record |
| 5102415 | 4a, 4c | The only bridge died before the seeders' links to it had opened | A seeder with no link waits for no turn to dial |
| 92000028 | 4c | The only player beside a proof's holders asked by lot | After two requests in vain it asks towards the origins |
| 44001082 | 5e | Requests for late pages filled slow relays, and a slow stamp put off the refusal | Those requests are bounded, and a clock that is far ahead is not spared |
| `returning-attackers` | a bound on 4a | Audits swamped a slow origin | No more go to an origin that is behind (`f14c9ebc`) |
| 44011744 | an expected failure that held | Chance | None. It stays as a passing test, and the expected failure has the stream 44011778 |
| 5107789 and seven streams | an expected failure that held | Chance | None. After the mends above one is late again, so the test is unchanged |

## 181: a yes and a withdrawal in one packet

At 2.404211 s the record of `player8-7` has a yes, the commit, another yes, and then the withdrawal. The simulator hands over one input at a time and obeys its outputs before the next,
so the player had not been told when it committed. The checker compared only the times.

It now reads the order of the record, but only in the microsecond in which a peer first hears. A commit that follows the withdrawal in that microsecond is still a breach. So is one by
a peer that knew a microsecond earlier and is told again. `within_one_microsecond_the_order_of_the_record_decides` has each order.

## 5102415: the bridge

[Its page](bugs/a-bridge-dies-before-its-link-opens.md) has the trace. Two origins each send a first window of 64 packets, which is 260 ms of the bridge's downlink. The seeders' handshakes
have three legs through that queue while it grows, and the bridge dies at 0.473 s.

| | the bridge has its link at | the drawn stream |
| --- | --- | --- |
| no change | never | late |
| the bridge tells of a stranded caller at once | never | late |
| a first window of 32 packets | 0.45 s | late |
| both | 0.45 s | holds |
| a first window of 16 packets | 0.34 s | holds |
| a seeder with no link waits for no turn, which we kept | 0.33 s | holds |

A smaller window would cost every fast link a round trip or two, and reshuffle every launch again. What we kept acts only for a seeder that has more than three peers to call and no link.
Of 24 other streams, 17 were late before and 3 are after. We did not trace those three.

This shortens the race and does not end it. It also matters only on a slow uplink: at 1 Gbit/s a turn lasts well under a millisecond. No peer can do anything about a bridge that dies
before a handshake could have crossed, so the page stays open, with that as its expected failure.

## 92000028: a proof that was asked for by lot

`relay5-1` is the only waking peer between the origins' side and ten others. It has the word at 16.80 s, and the three holders beside it leave for good at 17.90 s. Meanwhile it asks two
seeders that have just been wiped, and two players that could have had the proof only from itself. A suspension on that side lapses at 64 s.

Asking a nearer neighbour first, or every second time, [had been tried](bugs/a-partition-let-a-culprit-back-in.md), and gave lapses in another launch. So the first two requests are
as they were, the third goes to a nearer neighbour, and from then on lots and nearer neighbours take turns. That other launch's test passes.

Of 24 other streams, each cut off at 72 s, 8 broke 4c before and none does after. The second figure also has the mends for the bridge and for audits, but not those below.

## 44001082: a storm of requests for pages

Some thirty peers reach the origins only through three relays of 2.4 Mbit/s, with a key every 0.57 s. Their tag pages alone fill those uplinks, so every page is late. A player asked again
for a late page every `T/6`, of up to four neighbours, who did the same. By 8 s each relay was getting 2,600 such requests a second, and one sent no page for two seconds. A newcomer's first stamp came
after 1.6 s, and its clock, 73 s ahead, went unrefused for 8 s.

Two earlier newcomers had their stamps in time. But a slow stamp put off a refusal by `3T/8`, in case its origin had just thawed, and that made them late by 0.1 and 0.015 s.

A player now hurries for 256 late pages in eight intervals, and otherwise asks one neighbour at the usual pace. And a slow stamp spares no clock that is 30 s ahead, since a link ends after 15 s of silence.
The table has the seconds until each newcomer was refused, where 0.93 are allowed.

| | first | second | third |
| --- | --- | --- | --- |
| no change | 1.03 | 0.94 | 8.0 |
| no clock that is far ahead is spared | 0.81 | 0.74 | over 2.2 |
| that, and 256 hurried pages, which we kept | 0.81 | 0.74 | 0.69 |
| that, and 128 | 0.81 | 0.84 | 0.76 |
| that, and 32 | 0.81 | 0.73 | 0.66 |

We kept the largest bound that we tried, so that it acts only in a storm. Of 24 other streams, each cut off at 14 s, 18 broke 5e before and 2 do after. In both, the first stamp came too late.

This launch is still overloaded. Its fifteen attackers turn at 10.8 s, and some expulsion was late in 20 of those streams before, and is in all 24 after, at 2.2 to 4.1 intervals. That is
[an open bug](bugs/evidence-waits-on-slow-lines.md). The bound has a cost that we did not measure: children can use it up, and their parent then finds a page that colluders withhold more slowly.

## The two expected failures

Neither bug is mended. Of the 53 streams after 44011744, two break 4c, at 2.33 and 2.74 intervals. Before the mend for pages, the thawed origin of 5107789 was late in none of 50 fresh streams, but five of them took
1.94 to 2.00 intervals. So that test hangs on luck, and the next reshuffle will probably need a longer search for a stream.
