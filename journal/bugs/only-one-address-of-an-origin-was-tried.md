# A player tried only one address of an origin's name, and could wait for ever beside a live origin

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the promises, on real processes.

**How it showed.** The name had two IPv4 addresses, and the first was dead. The player said `origin_down`, and never saved. Nor did one save if the name had only an IPv6 address, or if the player had only IPv6.

**Cause.** Every dial, probe and signal went to the first address in the family of the player's socket.

**Fix.** Dials and signals [race the addresses](../repairing-paths.md#dead-addresses-of-a-name), which at first they took in turn, and a probe tries four. The first of the tester's players now saves.
For the others, every peer at `0.0.0.0` now listens on IPv6 as well if an origin has a name, a source by TCP too. A name's IPv6 addresses are used if it has no IPv4 address that the machine has a route to.

A route for IPv4 may also lead nowhere. So while an origin whose name has both stays silent, a peer calls both by TCP every 30 s, and uses IPv6 for as long as only that answers. Plain turns would not do:
after any failed dial a player would be known by an address that most others cannot call. The calls of a last look or of `withdraw` make no address known, so they simply try both.

**Test.** `a_dead_address_under_an_origins_name_stalls_nobody` in `crates/cli/tests/commands/stalls.rs`, and `the_first_address_to_answer_is_kept_until_it_falls_silent` in `crates/net/src/nat/places.rs`.
For IPv6, the tests in `crates/net/tests/links/families.rs`, and `an_origin_whose_name_has_only_an_ipv6_address_is_in_reach` in `crates/runtime/src/driver/addresses.rs`. Those were run without the fix, and failed.
For a dead route, `an_origins_ipv6_address_gets_a_turn_beside_a_dead_ipv4_one` in `stalls.rs`. With IPv4 dropped, a real player saved in 14 s, with UDP or without, and before the fix not in 90 s.
One whose origin was merely down for 12 s sent it no datagram over IPv6.

**Cost.** Sources whose origins have names have an IPv6 port open.
A player with only IPv6 has no path to peers that are known by IPv4 alone.
A peer with both that hears nothing from an origin by UDP makes two or three requests by TCP every 30 s.

**Independent check.** Players saved in 14 of 14 runs with one or two dead addresses beside the live one. Where the name server rotated its answers some took 14 s instead of 4 or 9, and with two dead addresses of three `withdraw` reached nobody in 2 runs of 3, and said so.
A second developer read both parts of the fix and undid each alone, and its test then failed.
An independent tester saw players save where a name had only IPv6, the player had only IPv6, IPv6 was off, or another program held the IPv6 port. But
an origin given `--listen [::]:PORT` was no longer reached by IPv4 players (3 of 3), who had saved by TCP before the fix.
An independent tester ran swarms, seeders and withdrawals on a name with only IPv6, also with no UDP, and on machines with IPv6 turned off or its port
taken, and all worked. An origin at `--listen [::]:PORT` could no longer be reached over IPv4 (3 of 3), which was mended and checked (3 of 3).
An independent tester found that a player which had moved to IPv6 stayed there once that died too, if IPv4 then passed only UDP (3 of 3). It now goes back whenever IPv6 does not answer, and that tester's player links in 14 s.
`a_peer_goes_back_to_ipv4_once_neither_answers` in `crates/net/src/nat/families.rs` fails without that.
An independent tester saw a player move to IPv6 beside a dead IPv4 route and back again, and link at once after an origin's restart. One whose IPv6
then died, and whose IPv4 passed only UDP, never came back (3 of 3); the later fix for that was not tested.
An independent tester reran the player whose IPv6 died too, which linked in 13 s and saved. One with only IPv6 still saved.
