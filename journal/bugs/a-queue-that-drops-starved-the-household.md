# A queue that drops starved the household

Found as new. Severity S3. Mended.

**Found by.** A trial of troubles from other programs' public reports.

**How it showed.** Behind PIE at 10 ms, a TCP download beside a player kept 0.6 of 50 Mbit/s, and a game lost 7% of its packets. A short buffer did the same.

**Cause.** The queue stayed under what the governor takes for noise, and its loss under what a link takes for a radio's.

**Fix.** The receiver [tests whether loss falls when the line has slack](../queues-that-drop.md), and if so leaves room. It then asks for ECN.

**Test.** `a_tcp_download_keeps_a_third_behind_a_queue_that_drops`, `random_loss_is_not_blamed_on_the_queue` and `senders_that_fake_losses_do_not_slow_the_others`.

**Cost.** A line with heavy random loss idles for a tenth of a second in each minute. A swarm fills 96% of a line behind PIE, where it fills 99% of a plain one.
