# Callers that hung up made the service flood the login

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** The login was asked 64 times in 10 s.

**Cause.** A request made the fetch itself, and noted the time only afterwards.

**Fix.** Only a task of the service fetches. Requests wait for it.

**Test.** `callers_that_hang_up_cause_no_read_out_of_turn` in `crates/service/src/login/tests.rs`.

**Cost.** None.
