# A URL's token showed on the dashboard and in logs

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A channel's server failed. The `?token=` of its URL appeared in the origin's log, in a player's error and at `/api/overview`.

**Cause.** The one filter for URLs that are shown hid only the login.

**Fix.** It hides every value in a query too.

**Test.** `every_value_in_a_query_is_hidden` in `crates/mirror/src/passwords.rs`.

**Cost.** Two mirrors that differ only in a query's values are shown alike.
