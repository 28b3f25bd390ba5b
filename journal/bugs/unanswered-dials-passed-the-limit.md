# The repeats of unanswered dials passed `--up-mbit`

Found as new. Severity S3. Mended.

**Found by.** A developer, while looking for the cause of a break of that limit which an independent tester had seen before any partition.

**How it showed.** A firewall began to drop a player's handshakes, and it sent 0.66 Mbit/s over 5 s under a limit of 0.5. A count at the router gave 0.01 of signals and no TCP, so this is not
[the bug of the signals](signals-pass-the-limit-on-what-is-sent.md).

**Cause.** A dial waited only for room for its first packet. QUIC sends five times as much again if no answer comes, but later, when a score of other dials have begun too. The pacer forgives a debt beyond one second.

**Fix.** Under a limit, a dial first sets room aside for its repeats, in half of the limit, and gives it back when it is answered. Dials to origins do not wait for that.

**Test.** `under_a_limit_no_more_dials_go_unanswered_than_it_has_room_to_repeat` in `crates/net/tests/links/lossy.rs`. It was run without the fix, and failed.

**Cost.** Under a limit of 0.5 Mbit/s only five dials a second can go unanswered. A dial that finds no room within a second fails, and is made again later.

**Independent check.** An independent tester gave players 20 to 100 dead contacts beside one live seeder or origin, under limits of 0.03 to 0.5
Mbit/s. All saved, and most found the live one about as soon as before the fix.
