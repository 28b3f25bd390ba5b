# After a long pause, an origin on a slow line gets no link for two intervals

Found as new. Severity S2. Open.

**Found by.** A developer, while running the known stress launches again.

**How it showed.** In stress seed 5107789 the only origin is paused for 8.7 s, which is eleven intervals, and loses all its links. Its first new link opens 1.75 s after it resumes, so it learns of the culprits of that time after 2.7 intervals. That breaks 4c.
Under three other streams it was late each time. With 25 Mbit/s in place of its 2.5, it took about one interval in all three.

**Cause.** Not wholly traced. Its uplink is full though the node sends nothing: its own dials are given up for want of room. Over 300 calls were made to it during the pause, of which it answers 48 before it asks callers to show that they are still there.
That accounts for 0.4 s. It is also the relay of 21 players behind symmetric NATs. We have seen this only in the simulator.

**Fix.** None.

**Test.** The expected failure below.

**Cost.** None.

**Still open.** An origin with a few Mbit/s that was paused for many key intervals can take over two of them to get its links back, and so to shut out the polluters that others caught meanwhile.
Left to try: fewer unproven callers at once on a slow line. The expected failure is `a_thawed_origin_on_a_slow_line_hears_of_culprits_in_time`.
