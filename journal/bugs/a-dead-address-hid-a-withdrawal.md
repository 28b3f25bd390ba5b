# One dead address in an origin's name hid a withdrawal from an update

Found as new. Severity S1. Partly mended.

**Found by.** An independent tester, who tried to break the fix for a rotating name server.

**How it showed.** The origin was up and had confirmed the withdrawal. An update that had its download installed the release. With four addresses,
`withdraw` reached nobody.

**Cause.** Addresses were dialled one after another, and a dead one takes 3.2 s, where the last look has 3. [Sorting
them](a-rotating-name-server-gave-dials-a-dead-address.md) had made that certain for some names.

**Fix.** The last look, `amend` and `withdraw` dial up to eight addresses of a name at once, each from a socket of its own. At first every socket
dialled every peer, which crowded the origin off a slow line; now each peer is dialled once for each of its addresses,
origins first and 75 ms apart.

**Test.** `a_last_look_reaches_an_origin_whose_name_has_a_dead_address_too` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** As many sockets and handshakes as a name has addresses, and up to 1 s more if a lookup is slow.

**Independent check.** With two to eight addresses, one of them live, an update refused the withdrawn release, and `withdraw` and `amend` reached the
origin (3 of 3 in each case). But the release was still installed or saved with nine addresses, after a lookup that took over 1 s, by a resumed `get`
with three addresses, and on a 512 kbit/s uplink with two addresses and 16 neighbours that had gone (each 3 of 3); and since every socket dials every
neighbour, eight addresses on a 256 kbit/s uplink let it through in 10 of 18 runs, against none of 15 before the fix. With one paced dial for each
address, that tester's script on slow lines gave exit 11 in 24 runs of 24. No test in the project shows the crowding. A third tester found that, with
over 40 addresses, the pacing left the last ones undialled. They now all leave within 1.5 s. The testers' scripts, slow lines included, then gave the right exit in 42 runs of 42,
the slowest update after 2.7 s of its 3. A second reader notes that an origin's later addresses now wait behind the neighbours.

**Still open.** A player that has the whole download waits only 3 s for an origin. So it can miss a withdrawal if the origin's name has dead addresses and it is a resumed `get`, if
there are more than eight, or if the lookup takes over a second. Left to try: let the transport dial all of a name's addresses at once. The expected failure is
`a_resumed_download_that_is_whole_waits_for_an_origin_that_is_slow_to_reach`.
