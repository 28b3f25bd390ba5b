# A wave of bans was refused in part

Found as new. Severity S3. Mended.

**Found by.** The independent test of the mends to the store and the service, before any release had the fault.

**How it showed.** With 32 callers at two servers, 13 to 21 of 400 bans got `503 records_down`.

**Cause.** The folder's lock had queued them. Without it, one server's own requests raced each other for the rules.

**Fix.** A server's changes of the rules take turns. One waits 3 s at most, since the one before it may hang.

**Test.** `a_change_waits_for_this_servers_last_one_and_does_not_race_it`, in `crates/service/src/records/tests.rs`.

**Cost.** Beside a write that hangs, one order waits 3 s.
