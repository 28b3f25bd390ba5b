# Rot in a running origin's kept statement ended its yes until a restart

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** `PATCH.statement` in an origin's state folder was cut short. The origin warned `no_yes`, and updates exited with 13.

**Cause.** The origin kept reading that file, since damage there may hide a withdrawal. Nothing made it write the file again.

**Fix.** It writes it again from memory when it finds it damaged or unreadable. It does so only if this run has written the file, and so knows what it held.

**Test.** `an_origin_writes_its_kept_statement_again_after_rot`.

**Cost.** None.
