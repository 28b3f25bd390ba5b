# Jitter is taken for a full line

Found as new. Severity S3. Open.

**Found by.** An independent test of the transport.

**How it showed.** An idle line of 20 Mbit/s held each packet for up to 60 ms. `--playing` took about 1 Mbit/s of it, and 10 without the jitter. With 100 ms, a plain download took 3.2 where TCP took 14.

**Cause.** The governor allows a fixed 10 ms of noise, and takes the rest for a queue of its own.

**What to try.** Measure the noise while the line is idle.

**Still open.** On a line with tens of milliseconds of jitter, a download uses only a small part of the speed, above all in playing mode. The expected failure is `playing_mode_takes_no_jitter_for_a_queue`.
