# Jitter is taken for a full line

Found as new. Severity S3. Partly mended.

**Family.** Slow downloads.

**Found by.** An independent test of the transport.

**Promises.** None.

**How it showed.** An idle line of 20 Mbit/s held each packet for up to 60 ms. `--playing` took about 1 Mbit/s of it, and 10 without the jitter. With 100 ms, a plain download took 3.2 where TCP took 14.

**Cause.** The governor allows a fixed 10 ms of noise, and takes the rest for a queue of its own.

**Fix.** In playing mode each link's jitter is measured by the median step from one packet's wait to the next, which a queue keeps small. The median over the links, up to 100 ms, is not counted as a queue.

**Test.** `playing_mode_takes_no_jitter_for_a_queue` was the expected failure. The script says mended: 8.4 Mbit/s, and 10.1 without the jitter. A first form, which took the jitter off each reading, passed the script and not that test.

**Cost.** On such a line, a survey of its speed builds a queue as long as the jitter.

**What was tried.** Taking the jitter off outside playing mode too. With even jitter the model's line is full with that and without, and its queue grew from 8 to 21 ms, so the change was dropped. It was not tried on a real line.
Without it, five real downloads over 20 Mbit/s with 100 ms of jitter averaged 5.7, 11.5, 12.6, 16.6 and 19.7. The slowest had one source, and a buffer of 50 ms.
Taking off only the jitter beyond 30 ms did not fill the model's line either. No packet overtakes another, so at full rate each waits nearly the most, and the steps between waits stay small.
On real processes, 100 ms of such jitter left 3.6 and 5.6 of 20 Mbit/s with one and five senders, and 60 ms left 12.7. The delay rises with the rate, just as a queue's does.
What would tell them apart is a race: more is carried while the delay grows no further. That was not built.

**Still open.** Outside playing mode, a line with about 100 ms of jitter may carry only a quarter of its speed or less, though the download finishes. The expected failure is `nor_does_a_plain_download`, whose model line is about two thirds full.
