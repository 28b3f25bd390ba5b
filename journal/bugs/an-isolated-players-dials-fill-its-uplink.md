# A player that has lost every link can fill a thin uplink with its own dials

Found as new. Severity S2. Open.

**Family.** Slow downloads.

**Found by.** [A run of 50,000 real players](../fifty-thousand-on-a-slower-clock.md), in which it struck two.

**Promises.** 4a, 5a.

**How it showed.** Both had uplinks of 0.2 Mbit/s behind a NAT, and ran on a machine that was short of processor time. They lost their links about a minute into the launch, and got no block in the 200 s until the run was stopped.

**Cause.** Inferred from 1.7 s of their system calls. Each sent about 0.4 Mbit/s, twice its uplink, to 84 and 111 addresses. Most packets were the small ones that arrange a meeting through a NAT, and each also had about nine TCP connections opening or closing.
So handshakes were probably lost in the player's own router. With no link it has no measure of its uplink, and every failure leads to more dials.

**Fix.** None yet. Left to try: count a meeting's packets and TCP's toward the budget for dials, and dial less the longer that none succeeds. Giving `--up-mbit` may help, and was not tried.

**Test.** None shows it yet. It needs real processes, a shaped line and some hundreds of known addresses, and no smaller launch has repeated it.

**Cost.** None.

**Still open.** A player with an uplink of about 0.2 Mbit/s that loses every link in a large launch may not link again. It then neither finishes nor hears of new culprits.
