# A server with a slow clock gave tickets for expired tokens

Found as new. Severity S1. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** The origin knew from three time servers that its clock was two hours behind. Its service took a token that had expired an hour before, and refused fresh ones for good.

**Cause.** The service read the machine's clock.

**Fix.** It takes the origin's checked time, for tokens, tickets and leases. With no origin beside it, it asks the time servers itself. A token that is early by less than a day gets 503, since another server or a later try may take it.

**Test.** The scene `a_wrong_clock` in `tools/month/service_faults.py`. `times_are_judged_by_the_given_clock_and_a_number_names_an_account` in `crates/service/src/login/tests.rs`.

**Cost.** With time servers, tickets wait for about 3 s after a start.
