# With a key every second, a newcomer whose near servers are down hears of old culprits late

Found as new. Severity S3. Open.

**Family.** Late expulsions on slow lines.

**Found by.** A review, in a launch on real processes. We did not have its scenario, and built one that shows the same.

**Promises.** 4c.

**How it showed.** While one of two origins and a seeder were down, four newcomers behind NATs took 2.0 to 2.15 intervals of a second to learn of an earlier culprit. A dead origin alone did not show it.

**Cause.** A newcomer needs four round trips to a server before it has the log: the cookie, the handshake, the greeting with the log's length, and the request for its entries.
While a listed seeder nearby lives, they are short. Once that is down too, they go to the servers that are left. NATs play no part: public newcomers take as long.
These are real processes under `--net kernel --slower 3`, with 30 newcomers to a run, and the near origin and seeder down.

| the survivors | to the first culprit's name, s | slowest, intervals |
| --- | --- | --- |
| 320 ms away | 1.29 to 1.37 | 1.38 |
| 460 ms away | 1.67 to 2.06 | **2.08** |
| 300 ms away, with 2% loss | 1.20 to 1.92 | 1.94 |
| 150 ms away with 1% loss, no list, and the origin has 1.5 Mbit/s | 0.62 to 2.51 | **2.54** |

In the last, three newcomers a second call a line that is already full, and the slowest wait 1.7 to 1.9 s for their link. We did not trace that further.
Crashes in the middle of handshakes, and 3% loss on a path of 180 ms, took 1.33 at most. A first reproduction was false: our own tests had filled the cores, and the processes took a second to start.

**Fix.** None yet. A server could send a short log in place of its length when a link opens, as it does for later news. That saves one round trip of the four, and nothing once a log has more than eight entries.
A handshake without the cookie's round trip, while the server is not flooded, would save another for any log.

**Still open.** A newcomer needs four round trips to a server to hear of earlier culprits. If the near servers are down and the others are half a key interval away, or have full lines, that takes over two intervals. With the usual key every 5 s it would need a round trip of 2.5 s. Expected failure:
`a_newcomer_whose_near_servers_are_down_learns_of_old_culprits_in_time` in `lab/sim/tests/late_expulsions.rs`.
