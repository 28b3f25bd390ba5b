# Asking for the key voided a moved game's ticket

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A game's folder was moved in mid-update. If the launcher then asked for the peer's key, the update ended with 4 on its old ticket.

**Cause.** Asking gives a folder at a new place a new identity, since it may be a copy. Nothing went back to the old one.

**Fix.** An update whose ticket is for the identity of the last place takes that back.

**Test.** `a_moved_game_keeps_its_ticket_though_its_key_was_asked_for` in `crates/cli/tests/commands/between_runs.rs`.

**Cost.** A launcher must still keep its ticket, since a move cannot be told from a copy when only the key is asked for.
