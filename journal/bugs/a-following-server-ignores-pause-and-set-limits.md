# A following server ignores `pause` and `set_limits`

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients.

**How it showed.** An origin that was copying a release took 31 Mbit/s under a new limit of 4, and as much while paused.

**Cause.** Each of the copy's eight lanes had the whole limit, and none looked for a pause.

**Fix.** All copies share one throttle, and a pause calls their requests off.

**Test.** `a_paused_server_copies_nothing`.

**Cost.** The generations that were on their way at a pause are fetched again.
