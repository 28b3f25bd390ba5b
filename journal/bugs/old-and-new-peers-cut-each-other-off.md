# Old and new programs linked as one version, and then cut each other off

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A launch of old players and new servers worked until the first `amend`, and then nobody got a byte. An origin's outage did much the
same. So a rehearsal would have passed.

**Cause.** Earlier fixes had added five messages and a field, but the handshake still said version 1. A message that a peer cannot read costs its
sender the link.

**Fix.** The handshake says version 2, and [the guide](../../docs/guide/servers.md#stopping-and-restarting) says how to upgrade. To speak both versions would have
meant doing without those fixes towards anyone who claims to be old.

**Test.** `a_peer_of_the_first_version_does_not_link` in `crates/cli/tests/commands/statements.rs`.

**Cost.** A change of protocol: programs from before it do not link with later ones at all, and their players have only the mirrors. A server that is
taken back to such a program may forget a withdrawal that followed an amendment.

**Independent check.** An independent tester saw a new player report `other_patch` at an old origin, and an old origin's withdrawal outlast its
upgrade. But an old player now hears only through the mirrors, and cannot read the statement's file with its checksum, so it installed a withdrawn
release (3 of 3).
