# An origin with an IPv6 address was out of reach once another had a name or an IPv4 address

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** `amend` added an IPv4 origin to a launch on IPv6. A later `withdraw` then told only the new origin and exited with 0, and a newcomer saved the withdrawn patch from the old one. `publish` accepted
such a list too, and nobody ever dialled its IPv6 origin.

**Cause.** A peer speaks to all origins from one socket, which is an IPv6 one only if every origin has an IPv6 address. Nothing held the list to that.

**Fix.** A manifest that mixes the two kinds is refused, and so is a statement that leaves the manifest's kind. In the tester's script `amend` now refuses, and the newcomer hears of the withdrawal.

**Test.** `an_origin_that_peers_could_not_reach_from_their_socket_is_never_signed` in `crates/cli/tests/commands/amendments.rs`.

**Cost.** Readers too refused a mixed list at first, which [stopped launches that were under way](an-upgrade-refused-a-mixed-list-of-origins.md).

**Independent check.** In the first tester's scripts `amend` and `publish` now refuse a mixed list, and the withdrawal reaches the origin, its seeder and a newcomer. The changed test of addresses no longer spoils the second origin alone, but `a_mistyped_address_is_refused` still does, so nothing is checked less.
