# A withdrawal erased the amended addresses

Found as O6. Severity S2. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** After an origin had moved, a second `withdraw` dialled only the dead address. The moved origin restarted on its old port, and an
added one could not start.

**Cause.** Only one statement was kept, and the withdrawal replaced the list of servers.

**Fix.** A manifest holds the best statement of each kind, and a statement's file holds the withdrawal and then the last list. What travels is
unchanged, so two withdrawals need no order.

**Test.** `origins_that_were_moved_or_added_are_still_found_afterwards` in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** A change of format: earlier builds cannot read a file that holds both. So the list [has a file of its own now](an-amendment-hid-a-withdrawal-from-old-launchers.md).

**Independent check.** The script that first showed it passes, and so does the withdrawal in [the operator's drill](also-listened-on-a-withdrawn-releases-port.md).
