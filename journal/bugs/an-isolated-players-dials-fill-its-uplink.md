# A player that has lost every link can fill a thin uplink with its own dials

Found as new. Severity S2. Partly mended.

**Family.** Slow downloads.

**Found by.** [A run of 50,000 real players](../fifty-thousand-on-a-slower-clock.md), in which it struck two.

**Promises.** 4a, 5a.

**How it showed.** Both had uplinks of 0.2 Mbit/s behind a NAT, and ran on a machine that was short of processor time. They lost their links about a minute into the launch, and got no block in the 200 s until the run was stopped.

**Cause.** Inferred from 1.7 s of their system calls. Each sent about 0.4 Mbit/s, twice its uplink, to 84 and 111 addresses. Most packets were the small ones that arrange a meeting through a NAT, and each also had about nine TCP connections opening or closing.
So handshakes were probably lost in the player's own router. With no link it has no measure of its uplink, and every failure leads to more dials.
The transport's first guess for an uplink is 2 Mbit/s, and at that speed a search makes 48 dials in 5 s, of 9 kB each. That fits the number of addresses.

**Fix.** A player that has no link and knows of 64 peers or more halves its pace after every 64 unanswered dials, down to one a second. By the measured traffic, its dials fit 0.2 Mbit/s after 20 s. Calls to the origins keep their pace.

**Test.** `a_player_that_has_no_link_and_gets_no_answer_slows_its_dials_to_fit_any_uplink`, in `crates/protocol/tests/rules/spending.rs`, counts the dials. No test has real processes on such a line.

**Cost.** If only one of hundreds of contacts can be reached, and no origin, such a player needs up to four minutes to try them all, where it needed half of one.

**Still open.** A player with an uplink of about 0.2 Mbit/s that loses every link in a large launch may need 20 s to link again, and hears of no culprit meanwhile. The cause was inferred, and the fix has not met the real case. It has no expected failure, since no small launch repeats it.
