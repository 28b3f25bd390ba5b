# After a long pause, an origin on a slow line gets no link for two intervals

Found as new. Severity S2. Mended.

**Found by.** A developer, while running the known stress launches again.

**How it showed.** In stress seed 5107789 the only origin is paused for 8.7 s, which is eleven intervals, and loses all its links. Its first new link opens 1.75 s after it resumes, so it learns of the culprits of that time after 2.7 intervals. That breaks 4c.
Under three other streams it was late each time. With 25 Mbit/s in place of its 2.5, it took about one interval in all three.

**Cause.** The origin is also the relay of 21 players behind symmetric NATs, and what they sent during the pause waits in it. That takes half of its uplink for seconds, and handshakes begin only while the uplink's queue is short.
Over 300 calls were made to it meanwhile too, of which it answers 48 before it asks callers to show that they are still there. We have seen this only in the simulator.

Part of it was the simulator's own fault. At the end of a pause its relay put 305 KB, a whole second of the line, into the modem at once, though it otherwise keeps to half of the line as TCP would.

**Fix.** A peer that wakes [no longer answers every call that has piled up](a-thawed-peer-answered-every-stale-call.md). With that and [the mends that came with it](../bridges-and-shelves.md), none of 200 streams is late after the thaw. We did not try each alone.

The simulated relay also keeps to its share after a pause too (`lab/sim/src/net/mod.rs`). Of eight streams all were late before that, by 0.2 to 1.2 s. Four were after it, by up to 0.16 s, and in six
the first link opened after 0.2 s.

Two changes to the answering of calls were tried in the simulator, under four streams, before that fault was found. All four stayed late under each, so neither was built.

| | time to expel, where 1.55 s is allowed |
| --- | --- |
| no change | 1.8 to 2.4 s |
| only as many unproven callers as the line can answer in 0.1 s | 1.6 to 2.2 s |
| only the newest of one caller's waiting calls is answered | 1.6 to 2.0 s |
| both | 1.6 to 1.9 s |

**Test.** `a_thawed_origin_on_a_slow_line_hears_of_culprits_in_time` in `lab/sim/tests/late_expulsions.rs`. It was an expected failure, in [about one stream of 64](../seeds-after-five-changes.md).

**Cost.** None of its own.
