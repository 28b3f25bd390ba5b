# `no-cache` kept a player from getting past a cache

Found as new. Severity S1. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A cache had a lifetime of its own. If the bucket sent `no-cache`, as the manual says, players stayed at the old release, with exit 0.

**Cause.** The client believed a `no-cache` that the cache only repeated, and did not ask again.

**Fix.** One rule, in `crates/mirror/src/caches.rs`: a copy is fresh only if a request that no cache can have seen has brought it. A 404 or a 403 is asked for again too. A test that demanded one request for a dated answer with `no-cache` demanded this bug, and now uses an answer with no date.

**Test.** `whatever_a_silent_cache_has_kept_is_gone_past` in `crates/mirror/tests/caches.rs`.

**Cost.** Two requests for each channel, manifest and statement where one did. The second is a 304 for a file of over 32 KiB.
