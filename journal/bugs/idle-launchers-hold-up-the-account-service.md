# Idle launchers held up the example account service

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** 128 clients kept their connections after they had their tickets. The next player waited a minute.

**Cause.** Each open connection held one of 128 places until its time was up.

**Fix.** The service closes a connection after one answer.

**Test.** `a_client_that_would_keep_its_connection_is_told_that_it_closes` in `crates/cli/tests/commands/accounts.rs`.

**Cost.** None.
