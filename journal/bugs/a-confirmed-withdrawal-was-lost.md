# An origin confirmed a withdrawal before it was on the disk

Found as O7. Severity S1. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** With slow syncs, `withdraw` exited with 0, the origin was killed and restarted, and a newcomer downloaded the patch. An origin that
had been started with the statement's file forgot it once the file was gone.

**Cause.** The echo that spreads a statement was also the publisher's receipt, and left before the write. A statement from a file was never stored,
and any failure to read or fetch one counted as there being none.

**Fix.** A new message, `Receipt`, is sent only once the statement is synced, and only that counts as told. A failed write is tried again every
second. Statements from files and URLs are stored too. Only "not found" means that there is none.

**Test.** The first four tests in `crates/cli/tests/commands/withdrawals.rs`, beginning with `it_is_confirmed_only_once_it_is_on_the_disk`.

**Cost.** A change of protocol: one byte in answer to a statement. A start now fails with 7 if the manifest's web server fails on the request for the
statement.

**Independent check.** The script that first showed it passes, and a reading found no receipt that leaves before the sync. But
[`update` did not store](update-forgot-a-withdrawal-from-a-file.md) a withdrawal from a file, which is now mended.
