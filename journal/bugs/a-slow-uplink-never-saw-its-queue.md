# A slow uplink kept its router's queue full, so evidence took seconds to cross it

Found as H3. Severity S2. Mended.

**Found by.** The independent review of the whole cluster under faults.

**How it showed.** Behind forwarders with 0.5 Mbit/s and a key interval of 2 s, expulsions took 2.04 to 2.39 intervals on real processes, and 1.4 at most
in the simulator. A finished proof took up to 1.6 s to climb one hop. A forwarder's router held 350 ms of packets throughout, and dropped a fifth.

**Cause.** A sender starts at 2 Mbit/s, which fills such a queue in a tenth of a second. Each of its links has a turn less often than that, so each receiver
saw the delay jump, took that for a longer route, and reported no queue from then on. The sender never slowed down, so no later sample undid the error.

**Fix.** In what a receiver tells the sender, a jump must now be larger than a filling queue could explain, in the time since the last sample (`crates/pacing/src/baseline.rs`).

**Test.** `a_queue_that_fills_between_two_notes_is_echoed_and_a_frozen_clock_is_not` in `crates/net/src/feedback.rs`. The launch then held on seeds 13, 14,
17, 18 and 7131, in 1.30 to 1.37 intervals, and on three fresh seeds in 1.24 to 1.38. Its overhead fell from 15.5% to 10%.

**Cost.** If a route grows longer by under a second while a link is idle, or the sender's clock stands still for under a second, the sender takes that for a queue until it has paused to test it.

**Independent check.** The launch held on seeds 13, 14, 17 and 7131, run side by side, in 1.18 to 1.40 intervals. The receiver's clock runs on while the sender's stands still, so
a freeze of 285 ms is now echoed as a queue; the test's case of that length leaves this time out. Measuring the gap on the sender's clock mended that, but then seeds 14 and 17 were late, at 2.15
and 2.00 intervals. So that change was taken back: a late expulsion is worse than a sender that slows down for a while.

**Run again.** With audits in place and a load of over 100 on 32 cores, the launch ran once on real processes for each of seeds 13, 14, 17, 18 and 7131. It held
in 1.23, 1.11, 1.56, 1.50 and 1.50 intervals. Over eight simulated seeds the worst was 1.80, against 1.74 without audits and 1.40 in the earlier build.
