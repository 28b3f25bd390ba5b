# A web page could read the dashboard, and idle callers held up `/health`

Found as O16. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** The dashboard answered any `Host`, so a name that was pointed at the loopback address reached it. 180 idle connections delayed a
health check by 10 s.

**Cause.** The header was never read, and a caller kept its place for 5 s however many waited.

**Fix.** On a loopback address only `localhost` and IP addresses are answered, except for `/health`. When all places are taken, the oldest goes after
250 ms.

**Test.** `a_web_page_cannot_read_the_dashboard_under_a_name_of_its_own` and `an_idle_caller_gives_up_its_place_to_the_next` in
`crates/cli/tests/commands/operations.rs`.

**Cost.** A proxy in front of a loopback address must rewrite `Host`.
