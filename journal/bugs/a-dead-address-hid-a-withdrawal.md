# One dead address in an origin's name hid a withdrawal from an update

Found as new. Severity S1. Mended.

**Found by.** An independent tester, who tried to break the fix for a rotating name server.

**How it showed.** The origin was up and had confirmed the withdrawal. An update that had its download installed the release. With four addresses,
`withdraw` reached nobody.

**Cause.** Addresses were dialled one after another, and a dead one takes 3.2 s, where the last look has 3. [Sorting
them](a-rotating-name-server-gave-dials-a-dead-address.md) had made that certain for some names.

**Fix.** The last look, `amend` and `withdraw` dial up to eight addresses of a name at once, each from a socket of its own.

**Test.** `a_last_look_reaches_an_origin_whose_name_has_a_dead_address_too` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** As many sockets and handshakes as a name has addresses, and up to 1 s more if a lookup is slow.

**Independent check.** None yet.
