# One dead address in an origin's name hid a withdrawal from an update

Found as new. Severity S1. Mended.

**Found by.** An independent tester, who tried to break the fix for a rotating name server.

**How it showed.** The origin was up and had confirmed the withdrawal. An update that had its download installed the release. With four addresses,
`withdraw` reached nobody.

**Cause.** Addresses were dialled one after another, and a dead one takes 3.2 s, where the last look had 3 in all. [Sorting
them](a-rotating-name-server-gave-dials-a-dead-address.md) had made that certain for some names. Three fixes then tried to fit all dials into those 3 s: with a socket for each
address, with pauses, and with shorter pauses. Each left out some address, or crowded it off a slow line.

**Fix.** The asking has no limit in all any more. It ends when an origin has answered or anybody has shown a withdrawal, or else once every name has been looked up and a dial to every
address has run its course. Dials leave from one socket, origins' first, and far enough apart for 256 kbit/s. The last look, `amend`, `withdraw` and a resumed `get` all ask so.
A player dials each address of an origin twice.

**Test.** `a_resumed_download_that_is_whole_tries_every_address_of_an_origin` and `a_last_look_waits_for_a_slow_name_server` in `crates/cli/tests/commands/withdrawals_asked_for.rs` were run without
the last fix, and failed. `a_last_look_reaches_an_origin_whose_name_has_a_dead_address_too` is the first case. The tests in `crates/runtime/src/driver/calls.rs` show the order and the spacing.

**Cost.** Nothing while an origin answers at its first address. When all are down, an update waits about 7 s, where it waited 3, and up to 0.23 s more for each dial to another address or a known peer.
A resumed `get` waits 1 s more than that, counted from its start. A name server that does not answer costs 10 s, and a low `--up-mbit` stretches the gaps. `withdraw` took 15 s, not 7, with 96 dead addresses.
If [a mirror](a-slow-mirror-hid-a-withdrawal.md) is silent too, an update waits 17 s in all, where it waited 6.4.

**Independent check.** With two to eight addresses, one of them live, an update refused the withdrawn release, and `withdraw` and `amend` reached the
origin (3 of 3 in each case). But the release was still installed or saved with nine addresses, after a lookup that took over 1 s, by a resumed `get`
with three addresses, and on a 512 kbit/s uplink with two addresses and 16 neighbours that had gone (each 3 of 3); and since every socket dials every
neighbour, eight addresses on a 256 kbit/s uplink let it through in 10 of 18 runs, against none of 15 before the fix. With one paced dial for each
address, that tester's script on slow lines gave exit 11 in 24 runs of 24. No test in the project shows the crowding. A third tester found that, with
over 40 addresses, the pacing left the last ones undialled. They now all leave within 1.5 s. The testers' scripts, slow lines included, then gave the right exit in 42 runs of 42,
the slowest update after 2.7 s of its 3. A second reader notes that an origin's later addresses now wait behind the neighbours.
After the last fix the developer ran 26 of those testers' cases, and 14 with the live address given last, among them 20 addresses, a lookup of 4 s and a lost question. Each gave the right exit.
Another tester had found that, with no UDP, a round trip of 250 ms was enough to miss an origin. With one whole dial that took 1 s, which is why there are two.
A further tester showed that needless dials to neighbours held up the second ones for a minute, and that an origin was not followed to an address that a mirror gave. Both are mended:
`needless_dials_do_not_hold_up_the_end` and `a_last_look_follows_an_origin_that_a_mirror_says_has_moved`.
That tester also met the open case with an origin that was up, but crowded. With 60 updates at once at an origin with `--up-mbit 0.2`, 11 of 420 installed the withdrawn release, against 27 of 60 before the last
fix. At 1 Mbit/s none did.
An independent tester got exit 11 with up to nine addresses, with no UDP at round trips of 250 to 1,200 ms, and at 30% loss (40 of 40); the open case
showed at 50% loss (4 of 20 installed), and when 60 updates at once asked an origin limited to 0.2 Mbit/s (11 of 420, against 27 of 60 before the
fix). With the origin down and 16 neighbours gone the wait was 30 to 61 s, a moved origin was not asked, and a mirror that took 3.5 s to answer was
missed; once those were mended, the tester measured 10 to 12 s, and exit 11 in every run, but 17 s where a mirror is silent too.
An independent tester reran the case with eight dead addresses and sixteen dead peers, and the last look took 10 s. It also followed a moved origin,
and a mirror that only another mirror named.

**The last fix.** An update takes silence for no yes, and waits. `get` still saves when nobody answers, since the brief promises that a path to honest peers is enough. [The design](../only-a-yes.md) has the reasons. The test is `an_origin_that_is_frozen_or_serves_the_next_release_says_no_yes` in `crates/cli/tests/commands/only_a_yes.rs`.
